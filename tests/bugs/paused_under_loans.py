"""A sound replica that is paused for a few seconds, beside heavy loans and writes, has to fetch a sibling's state.

With the least budget a lender keeps loans for a third of a second at this rate. Each request borrows 100 KB and writes 20 KB.
"""
from order_tools import *

cluster = Tuned({"memory_mb": 512}, partitions=2)
victim, lists, hosts = "rep-1-2", tags_on(0, 2, 20), tags_on(1, 2, 50)
for tag in lists:
    assert word(cluster.send("PUT", "/v1/keys/{%s}/list" % tag, b"x" * 100_000)) == "committed"


def borrows(number):
    rows = [{"key": "{%s}/%d" % (hosts[number % 50], row), "put": "%d" % number + "x" * 7000} for row in range(3)]
    checks = [{"key": "{%s}/list" % lists[number % 20], "exists": True}]
    return "/v1/update", {"checks": checks, "mutations": rows, "timeout_ms": 5000}


load = Stream(cluster, 150, borrows)
time.sleep(4)
began = time.time()
cluster.processes[victim].send_signal(signal.SIGSTOP)
time.sleep(8)
archived = counter(cluster, "rep-1-0", "archive_bytes") or 0
cluster.processes[victim].send_signal(signal.SIGCONT)
time.sleep(2)
cluster.ready(victim)
print(f"its sibling had archived {archived >> 20} MiB, and it served {time.time() - began - 8:.0f} s after the pause")
time.sleep(3)
print("the load:", tally := load.stop().between(began))
assert tally.answers["committed"] > 1000, "the load did not get through"
assert sum(counter(cluster, node, "gave_way") or 0 for node in cluster.sequencers), "the replica was waited for"
assert not counter(cluster, victim, "hashes_differed")
fetches = counter(cluster, victim, "transfer_started") or 0
conclude(fetches > 0, f"after a pause of 8 s, the replica fetched state {fetches} times")
