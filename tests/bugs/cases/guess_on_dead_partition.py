"""While one partition is down, a call with `discover` is refused although it touches no key there.

The procedure returns a player's name if there is one, and otherwise counts a new player in a key on
partition 2. The player exists, on partition 1, so the call never touches the counter. Partition 2
is then killed. With its key declared the call commits. With `discover` a trial run takes the unread
name for absent and guesses the counter, and the call is refused for that guess.
CONTROL=1 keeps the counter on a partition that is up.
"""

import collections
import time

from common import CONTROL
from harness import Cluster, conclude, tag_on, word
from script_module import SCRIPT_MODULE, arguments

cluster = Cluster(partitions=3)
assert word(cluster.send("PUT", "/v1/modules/m", SCRIPT_MODULE)) == "committed"
caller, player, totals = tag_on(0, 3, "c"), tag_on(1, 3, "p"), tag_on(0 if CONTROL else 2, 3, "a")
name, counter = f"{{{player}}}/name", f"{{{totals}}}/players"
assert (
    word(cluster.send("POST", "/v1/update", {"mutations": [{"key": name, "put": "Ann"}]}))
    == "committed"
)
new_id = cluster.dated_ids()


def call(**keys):
    args = arguments([("return_if_exists", name), ("add", counter, "1")])
    return word(
        cluster.send(
            "POST",
            "/v1/call",
            {
                "procedure": "m.run",
                "args": args,
                "id": new_id(f"{{{caller}}}"),
                "timeout_ms": 3000,
                **keys,
            },
        )
    )


assert call(discover=True) == "committed"
time.sleep(1)
cluster.kill(*[f"rep-2-{zone}" for zone in range(3)])
time.sleep(3)
assert call(reads=[name]) == "committed", "the call needs no key of the dead partition"
answers = collections.Counter()
for _ in range(20):
    answers[call(discover=True)] += 1
    time.sleep(0.1)
conclude(answers["committed"] < 10, f"calls that need only partitions 0 and 1 got {dict(answers)}")
