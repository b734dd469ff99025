"""`replace` waits for ever for changes that the lost replica never had, once its siblings restart.

All three change logs lack the same old positions, and say that this lasts. All replicas are then
killed, and one does not return. With CONTROL=1 its siblings keep running. It needs `unshare`.
"""

import subprocess
import time
from pathlib import Path

from common import BINARY, CONTROL, PORT, conclude, noise, until, word
from volumes import Volumes

cluster = Volumes(128, settings="checkpoint_interval_s = 1")
lost, *siblings = cluster.replicas
assert cluster.command("config", "--recording", "on").returncode == 0
for _ in range(60):
    rows = [{"key": "{ann}/save", "put": noise(200_000)}]
    assert until(lambda rows=rows: word(cluster.update(rows)) == "committed", 30)
    time.sleep(0.02)
time.sleep(3)
cluster.kill(*cluster.replicas)
for name in cluster.replicas:
    segments = sorted(Path(cluster.dir, name, "data/changes").iterdir())
    assert len(segments) > 3, segments
    segments[1].unlink()
cluster.start(*cluster.replicas)
cluster.command("status", "--wait", "30", check=True)
assert all("change log lacks" in str(cluster.notes(it)) for it in cluster.replicas)
cluster.kill(lost)
if not CONTROL:
    cluster.kill(*siblings)
    cluster.start(*siblings)
    assert cluster.ready(*siblings)
cluster.ports[lost] = PORT + 100
place = ["--host", "127.0.0.1", "--port", str(PORT + 100), "--dir", f"{cluster.dir}/new"]
with open(f"{cluster.dir}/{lost}.log", "w") as log:
    command = [BINARY, "replace", lost, "--cluster", f"{cluster.dir}/cluster.toml", *place]
    cluster.processes[lost] = subprocess.Popen(command, stdout=log, stderr=log)
conclude(not cluster.ready(lost, seconds=25), cluster.log(lost)[:300].replace("\n", " "))
