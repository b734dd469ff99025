"""The program of 0.2.0 restores past `upgrade finalise` without a word, and timers never run.

The guide upgrades the hosts and not the workstation, whose 0.2.0 still finalises and backs up.
From format 18 a token's timers have their entries under `by/TENANT/due/`. The old `restore` refuses
a base of format 18, but not changes of that format after an older base. It then founds a cluster
of format 17, where nobody looks at those entries.
CONTROL=1 leaves out `upgrade finalise`.
"""

import json
import time

import secure_up
from common import BINARY, CONTROL, PORT, conclude, old, scratch, until, word
from site3 import Site
from steps_module import STEPS_MODULE, arguments

OLD = old("40f6e8df")
site, backup = Site("--partitions", 1, "--lanes", 1, program=OLD), scratch()
site.program = BINARY
for name in site.names:
    site.stop(name)
    site.start(name)
    site.must("status", "--wait")
site.must("backup", "--to", backup)
before = json.loads(site.must("backup", "--check", backup, "--json"))["last_epoch"]
if not CONTROL:
    site.must("upgrade", "finalise")
with open(site.desk + "/m.wasm", "wb") as file:
    file.write(STEPS_MODULE)
site.must("deploy", "m.wasm")
due_ms = int(time.time() * 1000) + 10_000
steps = arguments([("timer", "mark", "{lot}/closed", str(due_ms))])
call = {"procedure": "m.run", "args": steps, "discover": True}
assert word(site.ask("seq-0-0", "/v1/call", call)) == "committed"
site.must("backup", "--stop")
site.stop(*site.names)
assert time.time() * 1000 < due_ms

done = site.run("restore", "--from", backup, "--dir", site.top + "/again", program=OLD)
if done.returncode:
    assert "was written by a later release" in done.stderr, done.stderr
    # What came before is still the way back, and the new program takes all.
    for program, at in (OLD, ["--at", before]), (BINARY, []):
        done_too = site.run("restore", "--from", backup, "--dir", scratch(), *at, program=program)
        assert not done_too.returncode, done_too.stderr
    conclude(False, f"the old program refuses: {done.stderr.strip()}")
secure_up.BINARY = OLD
up = secure_up.Up(site.top + "/again", PORT + 50)
has_run = until(lambda: not up.run("get", "{lot}/closed", check=False).returncode, 35)
up.stop(True)
conclude(not has_run, f"{done.stdout.splitlines()[0]} The timer has run: {bool(has_run)}")
