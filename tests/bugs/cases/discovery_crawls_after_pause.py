"""A call with `discover` that meets a pause of 2 s then finds one key in each run, and times out.

It reads 1,000 keys of partition 1, which takes a few milliseconds. That partition is paused, and
ten calls are sent in the last half second of the pause. Each is retried until its 10 s are over, as
the clients do. The gateway never guesses on that partition again, though it is healthy by then.
CONTROL=1 leaves out the pause.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from common import CONTROL, Cluster, conclude, word
from harness import tag_on
from script_module import SCRIPT_MODULE, arguments

cluster = Cluster(partitions=2, settings="epoch_interval_ms = 10\nlink_delay_us = 1000")
assert word(cluster.send("PUT", "/v1/modules/m", SCRIPT_MODULE)) == "committed"
caller, guild = tag_on(0, 2), tag_on(1, 2)
args = arguments([("get", f"{{{guild}}}/{number}") for number in range(1000)])


def call(number):
    began = time.time()
    body = {"id": f"{{{caller}}}{number}", "procedure": "m.run", "args": args}
    while (left_ms := int(1000 * (began + 10 - time.time()))) > 0:
        answer = word(cluster.send("POST", "/v1/call", body | {"timeout_ms": left_ms}))
        if answer == "committed":
            break
        time.sleep(0.05)
    return answer, round(time.time() - began, 2)


assert (before := call("first"))[0] == "committed" and before[1] < 1, before
paused, calls = [] if CONTROL else cluster.replicas[3:], []
cluster.signal(signal.SIGSTOP, *paused)
time.sleep(1.5)
with ThreadPoolExecutor(10) as pool:
    for number in range(10):
        calls.append(pool.submit(call, number))
        time.sleep(0.05)
    cluster.signal(signal.SIGCONT, *paused)
answers = [it.result() for it in calls]
runs = cluster.send("GET", "/v1/status")["counters"]["stale_run"]
slow = sum(seconds > 5 for _, seconds in answers)
conclude(slow, f"{slow} of 10 calls took over 5 s, with {runs} stale runs: {answers}")
