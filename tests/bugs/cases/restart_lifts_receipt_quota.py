"""After rolling restarts, a token that is over its quota of receipts fills the disks (V30 again).

Two tokens leave receipts until each is refused. The replicas are restarted in turn, with
`status --wait` in between, and forget their counts. The second token goes on. After the second
round, everybody's writes get `disk_full`.
With CONTROL=1 nothing is restarted. It needs `unshare`.
"""

import asyncio
import time
from collections import Counter

from common import CONTROL, conclude, noise, say, until, word
from harness import RETURNS_THE_ROW, tag_on
from volumes import Volumes

cluster = Volumes(1024, secure=True)
env = {"LOCKSTEP_CA": f"{cluster.dir}/certs/ca.pem", "LOCKSTEP_TOKEN": cluster.token}
assert word(cluster.send("PUT", "/v1/modules/bag", RETURNS_THE_ROW)) == "committed"
shop, game = (cluster.grant(it, "application", ["bag.run"]) for it in ["shop", "game"])
early, late = (next(filter(None, (tag_on(at + n, 16384) for n in range(99)))) for at in [0, 16000])


def call_until_refused(token, tag, stem):
    key, answers, end = f"{{{tag}}}/bag", Counter(), time.time() + 90
    cluster.update([{"key": key, "put": noise(16_000)}])
    body = {"procedure": "bag.run", "args": [key], "reads": [key]}

    async def caller(number):
        link, count = await cluster.connect(), 0
        while answers["refused:disk_full"] < 200 and time.time() < end:
            chosen = {"id": f"{{{tag}}}{stem}-{number}-{(count := count + 1)}"}
            answer = word(await cluster.post(link, "/v1/call", body | chosen, token))
            answers[answer] += 1
            if answer != "committed":
                await asyncio.sleep(0.2)

    async def load():
        await asyncio.gather(*map(caller, range(10)))

    asyncio.run(load())
    counters = cluster.send("GET", "/v1/status", node="rep-0-0")["counters"]
    say(stem, dict(answers), "MiB of room:", counters["disk_room_bytes"] >> 20)


call_until_refused(shop, early, "shop")
call_until_refused(game, late, "game")
assert cluster.pay("ann") == "committed"
for stem in ["again", "once-more"]:
    for name in [] if CONTROL else cluster.replicas:
        cluster.processes[name].terminate()
        cluster.processes.pop(name).wait()
        cluster.start(name)
        assert cluster.command("status", "--wait", "60", env=env).returncode == 0
    call_until_refused(game, late, stem)
assert "tokens" in cluster.send("DELETE", "/v1/tokens/game")
pays = until(lambda: cluster.pay("ann") == "committed", 20)
conclude(not pays, f"another token's write is {cluster.pay('ann')}")
