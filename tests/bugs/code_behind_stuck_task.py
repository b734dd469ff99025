"""Tries to take replicas past their memory budget with deploys, while a task waits for a partition that is down.

A replica keeps the code of every version that is newer than its oldest unfinished task.
"""
from script_module import leb
from traffic import *

BUDGET, DEPLOYS = 512, 600
cluster = Tuned({"memory_mb": BUDGET}, partitions=2)
trades = Stream(cluster, 500, payments(tags_on(0, 2, 100), tags_on(1, 2, 100)))
time.sleep(2)
cluster.kill(*cluster.replicas[3:])
time.sleep(0.5)
trades.stop()
answers, end = Counter(), time.time() + 40
while answers.total() < DEPLOYS and time.time() < end:
    code = RETURNS_NOTHING + b"\0" + leb(1_000_002) + b"\1x" + os.urandom(1_000_000)
    answers[word(cluster.send("PUT", "/v1/modules/m", code, cluster.sequencers[answers.total() % 3]))] += 1
assert answers["committed"], f"no deploy committed: {dict(answers)}"
peak = max(cluster.memory_mib(name, "VmHWM") for name in cluster.replicas[:3])
conclude(peak > BUDGET, f"{dict(answers)}, and a replica with a budget of {BUDGET} MiB peaked at {peak} MiB")
