"""An administrator's switches of a procedure take a partition's replicas past their memory budget.

Each change to a module is a version, whose description is kept for ever, in memory and in every checkpoint. It lists the disabled
procedures, which can take 16 KB. The script disables 255 in each of some modules, and then switches one more off and on.
"""
from concurrent.futures import ThreadPoolExecutor

from script_module import leb
from traffic import *

BUDGET, MODULES = 512, 24
NAMES = [f"p{number:063}" for number in range(256)]
section = lambda kind, items: bytes([kind]) + leb(len(data := leb(len(items)) + b"".join(items))) + data
CODE = (b"\0asm\1\0\0\0" + section(1, [b"\x60\1\x7f\0"]) + section(3, [b"\0"])
        + section(7, [b"\x40" + name.encode() + b"\0\0" for name in NAMES]) + section(10, [b"\2\0\x0b"]))
cluster, end = Tuned({"memory_mb": BUDGET}), time.time() + 150
peak = lambda: max(cluster.memory_mib(name, "VmHWM") for name in cluster.replicas)


def switch(module):
    assert word(cluster.send("PUT", f"/v1/modules/m{module}", CODE)) == "committed"
    versions = 0
    while time.time() < end and peak() <= BUDGET:
        verb = "enable" if versions > 255 and versions % 2 == 0 else "disable"
        versions += word(cluster.send("POST", f"/v1/procedures/m{module}.{NAMES[min(versions, 255)]}/{verb}")) == "committed"
    return versions


with ThreadPoolExecutor(MODULES) as callers:
    versions = sum(callers.map(switch, range(MODULES)))
assert versions > 256, "the switches did not commit"
conclude(peak() > BUDGET, f"after {versions} versions, a replica with a budget of {BUDGET} MiB peaked at {peak()} MiB")
