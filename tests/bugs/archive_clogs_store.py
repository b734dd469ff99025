"""One dead replica gets writes to its partition refused, because its siblings' archives hold up their checkpoints.

With the least budget, a loader overwrites 300 MB of one partition at 12 MB a second, which would fill the log in seconds.
One replica of that partition is killed. It needs a real disk, since the cause was a backlog of compaction.
"""
import base64

from order_tools import *

cluster = Tuned({"memory_mb": 512}, partitions=2)
tags, value = tags_on(1, 2, 50), base64.b64encode(os.urandom(75_000)).decode()


def writes(number):
    keys = ["{%s}/%d/%d" % (tags[number % 50], number // 50 % 30, at) for at in range(2)]
    return "/v1/update", {"mutations": [{"key": key, "put": f"{number}{value}"} for key in keys], "timeout_ms": 5000}


load = Stream(cluster, 60, writes)
time.sleep(30)
cluster.kill("rep-1-2")
died = time.time()
time.sleep(40)
load.stop()
assert load.between(0, died - 1).failed == 0, "the machine is too slow for the load"
assert counter(cluster, "rep-1-0", "archive_stored"), "nothing was archived"
after = load.between(died)
conclude(after.failed > 0.01, f"with one of three replicas dead, writes had {after}")
