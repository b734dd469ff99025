"""A few callers that read large cold rows take the replicas past the least budget, with no fault and nearly empty shares.

Wide reads of cold tags make a replica start many threads for loads. Each of those then loads values of many sizes, and
the allocator kept a page of up to 4 MiB for each thread and size.
"""
import random
from concurrent.futures import ThreadPoolExecutor
from traffic import *

BUDGET, CALLERS, SECONDS = 512, 8, 30
cluster = Tuned({"memory_mb": BUDGET, "cache_mb": 1, "checkpoint_interval_s": 2})
assert word(cluster.send("PUT", "/v1/modules/nothing", RETURNS_NOTHING)) == "committed"
# Each tag has 3.5 MB in values of one size, from 60 to 256 KiB.
sizes = [int((256 << 10) / 1.04 ** step) for step in range(38)]
tags = [["{%d}/%d" % (size, row) for row in range(3_500_000 // size)] for size in sizes]
for keys, size in zip(tags, sizes):
    rows = [{"key": key, "put": "x" * size} for key in keys]
    while word(cluster.send("POST", "/v1/update", {"mutations": rows})) != "committed":
        time.sleep(0.2)
peaks = lambda: [cluster.memory_mib(name, "VmHWM") for name in cluster.replicas]
print("after the writes, the replicas have peaked at", peaks())


def caller(seed):
    draw, answers = random.Random(seed), Counter()
    while time.time() < end and max(peaks()) <= BUDGET:
        keys = draw.choice(tags)
        if draw.random() < 0.1:
            keys = ["{absent-%d}/key" % draw.getrandbits(40) for _ in range(900)]
        answers[word(cluster.send("POST", "/v1/call", {"procedure": "nothing.run", "reads": keys}))] += 1
    return answers


end = time.time() + SECONDS
with ThreadPoolExecutor(CALLERS) as pool:
    answers = sum(pool.map(caller, range(CALLERS)), Counter())
threads = [len(os.listdir(f"/proc/{cluster.processes[name].pid}/task")) for name in cluster.replicas]
print(f"answers: {dict(answers)}; the replicas have {threads} threads")
if max(peaks()) <= BUDGET and answers["committed"] < 500:
    sys.exit(2)
conclude(max(peaks()) > BUDGET, f"replicas with a budget of {BUDGET} MiB peaked at {peaks()}")
