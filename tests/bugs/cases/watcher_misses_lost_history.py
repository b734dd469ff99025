"""A caller of a proxy learns of Ann's payment from a watch, and the cluster then goes back to
copies from before that. The caller ships her order.

That must be refused as `history_changed`, and the watch must end so. A plain caller that presents
the mark of its watch at a sequencer must be refused too. CONTROL=1 adds a read to the watch.
"""

import os
import shutil
import signal
import time

from common import CONTROL, PORT, Cluster, conclude, until, word
from proxying import PROXY_PORT, ask, connect, proxy, updates

cluster = Cluster()
proxy(cluster)
cluster.signal(signal.SIGTERM, *cluster.names)
for name in cluster.names:
    cluster.processes.pop(name).wait()
    shutil.copytree(f"{cluster.dir}/{name}", f"{cluster.dir}/{name}.copy")
cluster.start(*cluster.names)
assert cluster.ready(*cluster.names)

assert word(cluster.update([{"key": "{ann}/coins", "put": "110"}])) == "committed"
watch = updates(PROXY_PORT, "{ann}/")
assert next(watch)["rows"]
marks = {"a sequencer": next(updates(PORT, "{ann}/")).get("history", "")}
marks["a replica"] = next(updates(cluster.ports["rep-0-0"], "{ann}/")).get("history", "")
if CONTROL:
    assert cluster.send("GET", "/v1/keys/{ann}/coins", node="proxy")["value"]
    marks = {"a read": ask(connect(PORT), "GET", "/v1/keys/x").getheader("lockstep-history")}

time.sleep(1)
cluster.kill(*cluster.names)
cluster.forget_notes("*")
for name in cluster.names:
    shutil.rmtree(f"{cluster.dir}/{name}")
    os.rename(f"{cluster.dir}/{name}.copy", f"{cluster.dir}/{name}")
cluster.start(*cluster.names)
assert cluster.ready(*cluster.names)
assert "value" not in cluster.send("GET", "/v1/keys/{ann}/coins")


def settled(port, *call):
    def final():
        reply = ask(connect(port), *call)
        return reply.status not in (503, 504) and word(reply.json)

    return until(final, 40)


answers = {"a write through the proxy": settled(PROXY_PORT, "PUT", "/v1/keys/{ann}/order")}
for source, mark in marks.items():
    call = "PUT", "/v1/keys/{ann}/order", None, {"lockstep-history": mark}
    answers[f"a write with the mark of {source}"] = settled(PORT, *call)
if not CONTROL:
    last = next(it for it in watch if not it["stale"])
    answers["the watch"] = "refused:" + last["ended"]["code"] if "ended" in last else "goes on"
conclude(set(answers.values()) != {"refused:history_changed"}, f"after the loss: {answers}")
