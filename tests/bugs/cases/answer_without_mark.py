"""A payment waits for a stalled partition while the other two sequencers' machines reboot, which
begins a new branch of the history. The payment is then committed, with no history mark.

Its caller would not notice if the cluster lost it. CONTROL=1 reboots nothing.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from common import CONTROL, PORT, Cluster, conclude, harness, until, word
from proxying import ask, connect

# The last partition has no registrar, whom the sequencers need as they start.
cluster, rebooted = Cluster(partitions=4), ["seq-0-1", "seq-0-2"]
stalled, wallet = cluster.replicas[-3:], f"{{{harness.tag_on(3, 4)}}}"


def mark():
    return ask(connect(PORT), "GET", "/v1/modules?timeout_ms=500").getheader("lockstep-history")


def pay():
    body = {"id": wallet, "mutations": [{"key": wallet, "add": 1}], "timeout_ms": 60000}
    return ask(connect(PORT, 70), "POST", "/v1/update", body, {"lockstep-history": first})


first = mark()
cluster.signal(signal.SIGSTOP, *stalled)
with ThreadPoolExecutor() as pool:
    payment = pool.submit(pay)
    assert not until(payment.done, 0.5), payment.result().json
    if not CONTROL:
        cluster.signal(signal.SIGTERM, *rebooted)
        for name in rebooted:
            cluster.processes.pop(name).wait()
        cluster.forget_notes(*rebooted)
        cluster.start(*rebooted)
        assert until(lambda: (mark() or first)[16:] != first[16:], 30), "no branch has begun"
    cluster.signal(signal.SIGCONT, *stalled)
    reply = payment.result()
if word(reply.json) != "committed":
    assert reply.json["status"] == "unknown", reply.json
    reply = pay()
heard = reply.getheader("lockstep-history")
conclude(not heard, f"the payment was {word(reply.json)}, with the mark {heard}")
