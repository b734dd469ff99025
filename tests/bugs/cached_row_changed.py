"""A replica in whose cache a bit has flipped ends, and does not repair itself.

One digit of a value is changed wherever it is in one replica's memory, and the row is then written. A replica that ended
is started again, as a supervisor would. Either way it must then give the true value, with its siblings dead.
"""
from harness import *
import re

cluster = Cluster()
victim, honest, changed = "rep-0-1", b"731649205817", b"731649205819"
assert word(cluster.send("PUT", "/v1/keys/sum", honest)) == "committed", "the set-up failed"
time.sleep(1)
process, flips = cluster.processes[victim], 0
process.send_signal(signal.SIGSTOP)
with open(f"/proc/{process.pid}/mem", "r+b", buffering=0) as memory:
    for first, last in re.findall(r"^(\w+)-(\w+) rw-p", open(f"/proc/{process.pid}/maps").read(), re.M):
        for at in range(int(first, 16), int(last, 16), 1 << 24):
            for found in re.finditer(honest, os.pread(memory.fileno(), min(1 << 24, int(last, 16) - at), at)):
                flips += os.pwrite(memory.fileno(), changed, at + found.start()) > 0
process.send_signal(signal.SIGCONT)
assert flips, "the value is not in the replica's memory"
time.sleep(1)
assert word(cluster.send("POST", "/v1/update", {"mutations": [{"key": "sum", "add": 1}]})) == "committed", "the write failed"
time.sleep(5)

ended = process.poll() is not None
noticed = re.search("a cached row has changed|hashes differ|is corrupt", open(f"{cluster.dir}/{victim}.log").read())
assert noticed, "the replica noticed nothing"
if ended:
    cluster.start(victim)
assert cluster.ready(victim), "the replica does not serve again"
cluster.kill("rep-0-0", "rep-0-2")
value = cluster.send("POST", "/v1/read", {"keys": ["sum"]})["rows"][0]["value"]
assert value == "731649205818", f"the replica answers {value}"
conclude(ended, f'the replica said "{noticed[0]}", and gave the true value {"only once it was started again" if ended else "unaided"}')
