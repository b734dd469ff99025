"""A node that came in by `lockstep replace` does not catch up by itself once it has lost its disk.

A replica and a sequencer are tried. Their cluster files have their present addresses, or with
CASE=old_file those of the machines before them. CASE=other_host puts those out of reach.
With CASE=old_peers the other nodes run 0.2.0. CONTROL=1 restarts them with their disks.
"""

import os
import shutil
from pathlib import Path

import hosts
from common import BINARY, CONTROL, conclude, old, until
from hosts import Hosts

CASE = os.environ.get("CASE", "")
hosts.BINARY = old("40f6e8df") if CASE == "old_peers" else BINARY
c = Hosts(1, 1)
hosts.BINARY = BINARY
for name in ["rep-0-2", "seq-0-2"]:
    former_home, former = c.homes[name], c.ports[name]
    c.kill(name)
    c.replace(name)
    assert c.ready(name) and not c.run("status", "--wait", 60).returncode, c.log(name)

    c.kill(name)
    host, port = {"old_file": ("127.0.0.1", former), "other_host": ("192.0.2.1", former)}.get(
        CASE, ("127.0.0.1", c.ports[name])
    )
    text = c.file
    for offset in (0, 1):
        text = text.replace(f'"127.0.0.1:{former + offset}"', f'"{host}:{port + offset}"')
    if not CONTROL:
        Path(c.homes[name], "cluster.toml").write_text(text)
        shutil.rmtree(c.folder(name))
    c.start(name)
    until(lambda name=name: not c.runs(name) or c.status(name).get("serving"), 60)
    if not c.runs(name) or c.run("status", "--wait", 60).returncode:
        conclude(True, f"the log of {name} ends: {c.log(name, 2)}")

    # The machine before it stays shut out, even on an empty folder.
    c.homes["former"] = former_home
    shutil.rmtree(f"{former_home}/{name}")
    c.spawn("former", "node", "--name", name)
    assert until(lambda: not c.runs("former"), 60) and "replaced" in c.log("former")
    assert c.runs(name)
c.kill("seq-0-0", "rep-0-0", "rep-0-1")
conclude(not until(lambda: c.write() == "committed", 60), "a write needed both emptied nodes")
