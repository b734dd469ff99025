"""A partition stays `disk_full` for good after a deletion of 9% of its data.

Each replica has a volume of 136 MiB, and all settings are the defaults. A writer fills the
partition until it is refused as `disk_full`. The operator follows the runbook: stop the writer, and
delete rows. The runbook says that writes then resume by themselves, "a few checkpoints after a
deletion". The script waits for nine checkpoints. At this size, as for any store over 4 GiB, the
room that is kept free does not depend on the size of the store. With CONTROL=1 a fifth of the data
is deleted. It needs `unshare`.
"""

import time

from common import CONTROL, conclude, noise, say, word
from volumes import Volumes

ROWS, ROW_BYTES, WAIT_S = 20, 2000, 90
cluster = Volumes(136)


def keys(player):
    return [f"{{p{player}}}/{row}" for row in range(ROWS)]


def commit(mutations):
    for _ in range(50):
        if (answer := word(cluster.update(mutations))) in ("committed", "refused:disk_full"):
            return answer == "committed"
        time.sleep(0.2)
    raise Exception(answer)


players, refusals = 0, 0
while refusals < 12:
    if commit([{"key": key, "put": noise(ROW_BYTES)} for key in keys(players)]):
        players, refusals = players + 1, 0
    else:
        refusals += 1
        time.sleep(0.25)
before, deleted = cluster.used_mib(), players * (20 if CONTROL else 9) // 100
for player in range(deleted):
    assert commit([{"key": key, "delete": True} for key in keys(player)])
say(f"disk_full after {players} players, of whom {deleted} have been deleted")
end = time.time() + WAIT_S
while (answer := cluster.pay("ann")) != "committed" and time.time() < end:
    time.sleep(1)
assert not cluster.exited() and answer in ("committed", "refused:disk_full"), answer
conclude(
    answer != "committed",
    f"after {deleted * ROWS} of {players * ROWS} rows were deleted, a write of a few bytes is "
    f"{answer}. "
    f"MiB in use: {before} before, and {cluster.used_mib()} now",
)
