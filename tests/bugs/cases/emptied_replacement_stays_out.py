"""A node that came in by `lockstep replace` does not catch up by itself once it has lost its disk.

A replica and a sequencer are tried. Their cluster files have their present addresses, or with
CASE=old_file those of the machines before them. With CASE=old_port_taken they cannot listen there.
CONTROL=1 restarts them with their disks.
"""

import os
import shutil
import socket
from pathlib import Path

from common import CONTROL, conclude, until
from hosts import Hosts

CASE = os.environ.get("CASE", "")
c = Hosts(1, 1)
for name in ["rep-0-2", "seq-0-2"]:
    former_home, former = c.homes[name], c.ports[name]
    c.kill(name)
    c.replace(name)
    assert c.ready(name) and not c.run("status", "--wait", 60).returncode, c.log(name)

    c.kill(name)
    text, port = c.file, former if CASE in ("old_file", "old_port_taken") else c.ports[name]
    for offset in (0, 1):
        text = text.replace(f':{former + offset}"', f':{port + offset}"')
    squatter = socket.create_server(("127.0.0.1", former if CASE == "old_port_taken" else 0))
    if not CONTROL:
        Path(c.homes[name], "cluster.toml").write_text(text)
        shutil.rmtree(c.folder(name))
    c.start(name)
    until(lambda name=name: not c.runs(name) or c.status(name).get("serving"), 60)
    if not c.runs(name) or c.run("status", "--wait", 60).returncode:
        conclude(True, f"the log of {name} ends: {c.log(name, 2)}")

    # The machine before it stays shut out, even on an empty folder.
    squatter.close()
    c.homes["former"] = former_home
    shutil.rmtree(f"{former_home}/{name}")
    c.spawn("former", "node", "--name", name)
    assert until(lambda: not c.runs("former"), 60) and "replaced" in c.log("former")
    assert c.runs(name)
c.kill("seq-0-1", "rep-0-0", "rep-0-1")
conclude(not until(lambda: c.write() == "committed", 60), "a write needed both emptied nodes")
