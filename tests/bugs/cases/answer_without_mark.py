"""A payment waits for a stalled partition while two other sequencers' machines lose power, which
begins a new branch of the history. The payment is then committed, with no history mark.

Its caller would not notice if the cluster lost it. CONTROL=1 cuts no power.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from common import CONTROL, PORT, Cluster, conclude, harness, until, word
from proxying import ask, connect

# Most registrars go on running, since the sequencers need them as they start.
cluster, rebooted = Cluster(partitions=4), ["seq-0-1", "seq-0-2"]
stalled, wallet = cluster.replicas[-3:], f"{{{harness.tag_on(3, 4)}}}"


def pay():
    body = {"id": wallet, "mutations": [{"key": wallet, "add": 1}], "timeout_ms": 60000}
    return ask(connect(PORT, 70), "POST", "/v1/update", body, {"lockstep-history": first})


first = ask(connect(PORT), "GET", "/v1/modules").getheader("lockstep-history")
cluster.signal(signal.SIGSTOP, *stalled)
with ThreadPoolExecutor() as pool:
    payment = pool.submit(pay)
    assert not until(payment.done, 0.5), payment.result().json
    if not CONTROL:
        cluster.kill(*rebooted)
        cluster.forget_notes(*rebooted)
        assert until(lambda: not cluster.send("GET", "/v1/status")["epoch_leader"], 30)
        cluster.start(*rebooted)
        assert cluster.ready(*cluster.sequencers)
    cluster.signal(signal.SIGCONT, *stalled)
    reply = payment.result()
first_word = word(reply.json)
if first_word != "committed":
    assert reply.json["status"] == "unknown", reply.json
    reply = pay()
heard = reply.getheader("lockstep-history")
conclude(not heard, f"the payment was {first_word}, and in the end has the mark {heard}")
