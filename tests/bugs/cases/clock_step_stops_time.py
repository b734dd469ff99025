"""The time source steps a year ahead for three seconds, and is then put right. All nodes follow it,
as they do under one NTP server or `lockstep up`.

From then on `now()` stands still, a year ahead, also after a restart. So no new timer ever fires,
and no auction ends.
CONTROL=1 leaves out the step.
"""

import mmap
import struct
import subprocess
import time

from common import CONTROL, SRC
from local import DIR, ENV, main, run, stop, up

YEAR_S = 365 * 86400


def module():
    """Its procedure `run` returns print_number(now())."""

    def part(kind, data):
        return bytes([kind, len(data)]) + data

    return (
        b"\0asm\1\0\0\0"
        + part(1, b"\3\x60\0\1\x7e\x60\1\x7e\1\x7f\x60\1\x7f\1\x7f")
        + part(2, b"\2\x08lockstep\3now\0\0\x08lockstep\x0cprint_number\0\1")
        + part(3, b"\1\2")
        + part(7, b"\1\3run\0\2")
        + part(10, b"\1\6\0\x10\0\x10\1\x0b")
    )


def now():
    return int(run("call", "clock.run", "--read", "{a}/x").stdout.split()[0]) / 1000


def story():
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", f"{DIR}/shift.so", f"{SRC}/tests/promises/clock/shift.c"],
        check=True,
    )
    with open(f"{DIR}/shift", "w+b", buffering=0) as file:
        file.write(bytes(8))
        shift = mmap.mmap(file.fileno(), 8)
    ENV.update(LD_PRELOAD=f"{DIR}/shift.so", CLOCK_SHIFT=f"{DIR}/shift")
    cluster = up("shop", "--partitions", 1, "--lanes", 1)
    with open(f"{DIR}/clock.wasm", "wb") as file:
        file.write(module())
    run("deploy", f"{DIR}/clock.wasm")
    assert abs(now() - time.time()) < 5
    shift[:] = struct.pack("q", 0 if CONTROL else YEAR_S)
    for _ in range(6):
        time.sleep(0.5)
        run("put", "{a}/x", 1, check=False)
    shift[:] = bytes(8)
    time.sleep(5)
    stop(cluster)
    up("shop")
    time.sleep(10)
    first = now()
    time.sleep(3)
    second = now()
    if second - first < 1 or abs(second - time.time()) > 3600:
        return (
            f"with the clocks right again, now() is {(second - time.time()) / 86400:.0f} "
            f"days ahead, and gained {second - first:.1f} s in 3 s"
        )


main(story)
