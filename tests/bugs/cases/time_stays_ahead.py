"""All sequencers boot with clocks a day ahead, which are then set right. `now()` stays a day ahead.

A call must be refused instead, and keep its id, until an operator sets the time back. The backup
that runs throughout must restore everything, and no wrong state for a time. It needs `cc`.
CASE=behind sets the sequencers' clocks an hour back for a while instead, and restores to then.
CASE=timers sets a timer for an hour from now before that boot, which must not fire.
CASE=feed sets the clocks back, and reads the time that the feed gives for a write.
"""

import datetime
import glob
import json
import mmap
import os
import struct
import subprocess
import time
import urllib.request

from common import PORT, SRC, Cluster, conclude, scratch, until, word
from local import run
from steps_module import STEPS_MODULE, arguments

folder = scratch()
source = f"{SRC}/tests/promises/clock/shift.c"
subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{folder}/shift.so", source], check=True)
with open(f"{folder}/shift", "w+b", buffering=0) as file:
    file.write(bytes(8))
    shift = mmap.mmap(file.fileno(), 8)


def boot_sequencers(lead_s):
    cluster.kill(*cluster.sequencers)
    # They count only until a reboot.
    for boot_time in glob.glob(f"{cluster.dir}/seq-*/clock"):
        os.remove(boot_time)
    shift[:] = struct.pack("q", lead_s)
    os.environ.update(LD_PRELOAD=f"{folder}/shift.so", CLOCK_SHIFT=f"{folder}/shift")
    cluster.start(*cluster.sequencers)
    del os.environ["LD_PRELOAD"]
    assert cluster.ready(*cluster.sequencers)


def set_clocks(lead_s):
    """Waits until the cluster has noticed, if it ever does."""
    was = disagree()
    shift[:] = struct.pack("q", lead_s)
    until(lambda: disagree() != was, 10)


def disagree():
    with urllib.request.urlopen(f"http://127.0.0.1:{PORT}/metrics") as page:
        lines = page.read().decode().splitlines()
    return any(it.startswith("lockstep_clocks_disagree") and it.endswith(" 1") for it in lines)


def mark(**more):
    body = {"procedure": "m.mark", "args": ["{a}/now"], "timeout_ms": 20000, **more}
    return word(cluster.send("POST", "/v1/call", body))


def lead_s():
    return int(run("get", "{a}/now").stdout) / 1000 - time.time()


def a_quiet_moment():
    """No write is within the clocks' usual lag of it."""
    time.sleep(2)
    at = datetime.datetime.now(datetime.UTC).isoformat()
    time.sleep(2)
    return at


def restore(target, *at):
    flags = "--from", f"{folder}/{target}", "--dir", f"{scratch()}/new", "--json"
    return run("restore", *flags, *at, check=False)


def rows_of(done):
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout)["rows"]


def behind():
    boot_sequencers(0)
    set_clocks(-3600)
    at = a_quiet_moment()
    run("put", "{ann}/shield", 1)
    set_clocks(0)
    assert mark() == "committed"
    later = a_quiet_moment()
    run("backup", "--stop")
    assert rows_of(restore("first", "--at", later)) == 3
    done = restore("first", "--at", at)
    assert done.returncode == 0 or "you have asked for `--at" in done.stderr, done.stderr
    conclude(done.returncode == 0 and rows_of(done) != 1, f"a restore to {at} gives {done.stdout}")


def timers():
    steps = arguments([("timer", "mark", "{a}/rang", str(int(time.time() + 3600) * 1000))])
    answer = cluster.send("POST", "/v1/call", {"procedure": "m.run", "args": steps})
    assert word(answer) == "committed", answer
    boot_sequencers(86400)
    has_fired = until(lambda: run("get", "{a}/rang", check=False).returncode == 0, 10)
    conclude(has_fired, "a timer has fired an hour early")


def feed():
    boot_sequencers(0)
    set_clocks(-3600)
    time.sleep(10)
    written_at = time.time()
    epoch = cluster.update([{"key": "{ann}/shield", "put": "1"}])["position"]["epoch"]
    line = run("changes", "--json", "--from", f"{epoch}.0", "--to", "now").stdout
    given_ms = json.loads(line)["time_ms"]
    late_s = written_at - given_ms / 1000 if given_ms else 0
    conclude(late_s > 6, f"the feed gives a time that is {late_s:.0f} s late, and does not say so")


def ahead():
    boot_sequencers(86400)
    run("put", "{ann}/shield", 1)
    set_clocks(0)
    if (answer := mark(id="{a}order-17")) == "committed":
        conclude(True, f"with all clocks right, now() is {lead_s():.0f} s ahead")
    assert answer == "refused:clocks_disagree", answer
    refused = run("call", "m.mark", "{a}/now", "--discover", check=False)
    assert refused.returncode == 4 and "clocks_disagree" in refused.stderr, refused
    assert disagree() and "lockstep set-time" in run("status", check=False).stdout
    run("put", "{ann}/helmet", 1)

    run("set-time")
    assert mark(id="{a}order-17") == "committed" and abs(lead_s()) < 30
    at = a_quiet_moment()
    run("put", "{ann}/boots", 1)
    run("backup", "--stop")
    assert rows_of(restore("first")) == 5
    assert "was set back" in restore("first", "--at", at).stderr

    run("backup", "--to", f"{folder}/second")
    at = a_quiet_moment()
    run("delete", "{ann}/sword")
    run("backup", "--stop")
    rows = rows_of(restore("second", "--at", at))
    conclude(rows != 5, f"a restore from the next target has {rows} of 5 rows")


cluster = Cluster()
assert word(cluster.send("PUT", "/v1/modules/m", STEPS_MODULE)) == "committed"
run("backup", "--to", f"{folder}/first")
run("put", "{ann}/sword", 1)
{"behind": behind, "timers": timers, "feed": feed, None: ahead}[os.environ.get("CASE") or None]()
