"""`replace` shuts out the only replica that has a partition's recorded changes, with no flag.

While that replica is down, its siblings lose their change logs. It is replaced, and stops when it
returns, so the feed lacks those changes. With CONTROL=1 it returns without having been replaced.
"""

import atexit
import json
import shutil
import subprocess
import time

from common import BINARY, CONTROL, PORT, Cluster, conclude, noise, say, scratch, until, word

cluster, value = Cluster(settings="checkpoint_interval_s = 1"), noise(20_000).encode()
assert cluster.command("config", "--recording", "on").returncode == 0
time.sleep(1)
answers = [cluster.send("PUT", f"/v1/keys/save-{number}", value) for number in range(50)]
assert all(word(it) == "committed" for it in answers)
for _ in range(20):
    assert until(lambda: cluster.pay("ann") == "committed", 20)
    time.sleep(0.2)


def feed():
    span = "--from", "{epoch}.{index}".format(**answers[0]["position"]), "--to", "now"
    done = cluster.command("changes", "--json", "--prefix", "save-", *span, text=True, timeout=40)
    return sum("cursor" in json.loads(it) for it in done.stdout.splitlines()), done.stderr.strip()


assert feed()[0] == len(answers), feed()
holder, *siblings = cluster.replicas
cluster.kill(*cluster.replicas)
for name in siblings:
    shutil.rmtree(f"{cluster.dir}/{name}/data/changes")
cluster.start(*siblings)
assert cluster.ready(*siblings)
statuses = [cluster.send("GET", "/v1/status", node=name) for name in siblings]
say("the siblings' gaps:", [it["counters"]["change_log_has_gap"] for it in statuses])
if not CONTROL:
    cluster.ports["new"] = PORT + 20
    new = subprocess.Popen(
        [BINARY, "replace", holder, "--host", "127.0.0.1", "--port", str(cluster.ports["new"])]
        + ["--cluster", f"{cluster.dir}/cluster.toml", "--dir", scratch()]
    )
    atexit.register(lambda: (new.kill(), new.wait()))
    say("the replacement serves:", cluster.ready("new", seconds=20))
cluster.start(holder)
assert until(lambda: cluster.exited() or cluster.ready(holder, seconds=0), 30)
time.sleep(2)
count, said = feed()
conclude(
    count < len(answers),
    f"the feed gives {count} of {len(answers)} writes; stopped: {list(cluster.exited())}. {said}",
)
