"""A replica that computes a wrong row uploads it before it is caught, and the backup cannot be
restored from then on.

A bit flips in a procedure's code, in the memory of the replica that has the backup's turn. It
trails, so no caller gets a wrong answer. A payment comes just before its next upload. Its hash
differs, it is repaired, `verify` passes, and reads give the right amount. Within 45 s a restore
must work again, with the right rows. It tries up to eight flips, since the upload must come
before the next comparison of hashes. It needs the right to write a child's memory. CONTROL=1
flips nothing.
"""

import glob
import os
import re
import signal
import subprocess
import time

from common import BINARY, CONTROL, PORT, Cluster, conclude, lockstep, say, scratch, until, word
from hosts import ask

NUMBER, epochs = 731649205817, {}


def module():
    """Its procedure `run` adds NUMBER to the row of its first argument."""

    def part(kind, data):
        return bytes([kind, len(data)]) + data

    number = bytes(NUMBER >> shift & 127 | 128 for shift in range(0, 42, 7)) + b"\0"
    body = b"\x41\1\x42" + number + b"\x10\0\x1a\x41\0"
    return (
        b"\0asm\1\0\0\0"
        + part(1, b"\2\x60\2\x7f\x7e\1\x7e\x60\1\x7f\1\x7f")
        + part(2, b"\1\x08lockstep\3add\0\0")
        + part(3, b"\1\1")
        + part(7, b"\1\3run\0\1")
        + part(10, part(1, b"\0" + body + b"\x0b"))
    )


def pay(key):
    answer = cluster.send(
        "POST", "/v1/call", {"procedure": "price.run", "args": [key], "writes": [key]}
    )
    epochs[key] = answer.get("position", {}).get("epoch")
    return word(answer)


def flip(name):
    pid, flips = cluster.processes[name].pid, 0
    honest, changed = (it.to_bytes(8, "little") for it in (NUMBER, NUMBER ^ (0 if CONTROL else 2)))
    cluster.signal(signal.SIGSTOP, name)
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory, open(f"/proc/{pid}/maps") as maps:
        for first, last in re.findall(r"^(\w+)-(\w+) r(?:w-|-x)p", maps.read(), re.M):
            for at in range(int(first, 16), int(last, 16), 1 << 24):
                data = os.pread(memory.fileno(), min(1 << 24, int(last, 16) - at), at)
                for found in re.finditer(re.escape(honest), data):
                    flips += os.pwrite(memory.fileno(), changed, at + found.start()) > 0
    cluster.signal(signal.SIGCONT, name)
    assert flips and cluster.ready(name)


def await_upload():
    def stamp():
        return os.path.getmtime(f"{backup}/progress/0")

    last, end = stamp(), time.time() + 10
    while stamp() == last:
        assert time.time() < end, "nothing is uploaded"
        time.sleep(0.005)


def restore():
    done = lockstep(
        "restore",
        "--from",
        backup,
        "--dir",
        scratch() + "/restored",
        "--memory-mb",
        "512",
        check=False,
    )
    return done.returncode and next(it for it in done.stderr.splitlines() if it.startswith("error"))


def restored_amounts(*flags):
    """None if the restore fails."""
    folder = scratch() + "/restored"
    if lockstep(
        "restore", "--from", backup, "--dir", folder, "--memory-mb", "512", *flags, check=False
    ).returncode:
        return None
    up = subprocess.Popen(
        [BINARY, "up", "--dir", folder, "--port", str(PORT + 40)],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    try:
        return {
            it["value"]
            for it in until(
                lambda: ask(PORT + 40, "/v1/read", {"prefixes": ["{ann}/"]}).get("rows"), 30
            )
        }
    finally:
        up.terminate(), up.wait()
        identity = re.search(r'^id = "(\w+)"', open(f"{folder}/cluster.toml").read(), re.M)[1]
        for note in glob.glob(f"/dev/shm/lockstep-{identity}-*"):
            os.remove(note)


def status(name):
    return cluster.send("GET", "/v1/status", node=name, patience=2)


cluster, backup = Cluster(settings="memory_mb = 512"), scratch() + "/backup"
assert word(cluster.send("PUT", "/v1/modules/price", module())) == "committed"
assert not cluster.command("backup", "--to", backup).returncode
[holder] = [it for it in cluster.replicas if "has a new base" in cluster.log(it)]
neighbour = holder.replace("rep", "seq")
if status(neighbour).get("lane_leader"):
    cluster.kill(neighbour)
    time.sleep(2)
    cluster.start(neighbour)
    assert cluster.ready(neighbour) and not status(neighbour).get("lane_leader")

for attempt in range(3 if CONTROL else 8):
    assert until(lambda: pay("{warm}/coins") == "committed", 10)
    time.sleep(1)
    flip(holder)
    await_upload()
    await_upload()
    time.sleep(
        0.68 + 0.04 * attempt
    )  # the window before an upload is short, so each flip tries another moment
    for it in range(10):
        assert pay(f"{{ann}}/{attempt}/{it}") == "committed"
        time.sleep(0.01)
    time.sleep(3)
    assert cluster.ready(holder) and pay("{warm}/coins") == "committed"
    await_upload()
    await_upload()
    failure = restore()
    say(f"flip {attempt + 1}:", failure or "a restore works")
    if failure:
        break

began = time.time()
while (failure := restore()) and time.time() - began < 45:
    assert pay("{warm}/coins") == "committed"
    time.sleep(3)
rows = cluster.send("POST", "/v1/read", {"prefixes": ["{ann}/"]})["rows"]
assert {it["value"] for it in rows} == {str(NUMBER)}, rows
say("verify:", cluster.command("verify", text=True).stdout.splitlines()[-1])
say(
    [
        it
        for it in cluster.command("status", text=True).stdout.splitlines()
        if it.lower().startswith(("healthy", "degraded", "hashes", "backup", "rep-"))
    ]
)
say("backup --check:", lockstep("backup", "--check", backup, check=False).returncode)
first = min(it for key, it in epochs.items() if key.startswith(f"{{ann}}/{attempt}/"))
say(
    f"a restore to the payment's epoch {first} has the amounts",
    restored_amounts("--at", str(first)),
    "; the right one is",
    NUMBER,
)
if not failure and (amounts := restored_amounts()) != {str(NUMBER)}:
    failure = f"the amounts {amounts}"
conclude(
    failure,
    f"{time.time() - began:.0f} s after the repair, a restore gives: {failure or 'success'}",
)
