"""A procedure in whose code a bit can be flipped, and the amounts that a restore then gives."""

import glob
import os
import re
import signal
import subprocess

from common import BINARY, PORT, lockstep, say, scratch, until, word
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


def pay(cluster, key):
    answer = cluster.send(
        "POST", "/v1/call", {"procedure": "price.run", "args": [key], "writes": [key]}
    )
    epochs[key] = answer.get("position", {}).get("epoch")
    return word(answer)


def flip(cluster, name, bits=2):
    pid, flips = cluster.processes[name].pid, 0
    honest, changed = (it.to_bytes(8, "little") for it in (NUMBER, NUMBER ^ bits))
    cluster.signal(signal.SIGSTOP, name)
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory, open(f"/proc/{pid}/maps") as maps:
        for first, last in re.findall(r"^(\w+)-(\w+) r(?:w-|-x)p", maps.read(), re.M):
            for at in range(int(first, 16), int(last, 16), 1 << 24):
                data = os.pread(memory.fileno(), min(1 << 24, int(last, 16) - at), at)
                for found in re.finditer(re.escape(honest), data):
                    flips += os.pwrite(memory.fileno(), changed, at + found.start()) > 0
    cluster.signal(signal.SIGCONT, name)
    assert flips and cluster.ready(name)


def restored_amounts(backup, *flags):
    """None if the restore fails."""
    folder = scratch() + "/restored"
    words = ["restore", "--from", backup, "--dir", folder, "--memory-mb", "512", *flags]
    if (done := lockstep(*words, check=False)).returncode:
        return say(done.stderr.strip()[-300:])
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
