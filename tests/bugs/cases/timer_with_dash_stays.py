"""`lockstep timers --cancel` cannot name a timer whose argument begins with a dash.

A negative number is such an argument, and so is a player's name that passes `isName`, as here.
CONTROL=1 leaves the dash out.
"""

from bonus_module import BONUS_MODULE
from common import CONTROL, Cluster, conclude, word

c, player = Cluster(), "ann" if CONTROL else "-ann-"
assert word(c.send("PUT", "/v1/modules/m", BONUS_MODULE)) == "committed"
call = {"procedure": "m.arm", "args": [player, "4000000000000", "pay"]}
assert word(c.send("POST", "/v1/call", call)) == "committed"
assert player in c.command("timers", text=True).stdout
ways = (["--cancel", "m.pay", player], ["--cancel", "m.pay", "--", player])
said = [c.command("timers", *words, text=True).stderr.split("\n")[0] for words in ways]
conclude(player in c.command("timers", text=True).stdout, f"it is still set: {said}")
