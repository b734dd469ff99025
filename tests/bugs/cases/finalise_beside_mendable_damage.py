"""`upgrade finalise` turns damage that parity mends into the loss of a partition.

On each of a partition's replicas, one bit flips near the end of a table. The running replicas do
not notice, and the operator finalises the upgrade. The handover cannot open the stores, so they
must be converted once they have been mended. With CASE=stranded, 0.3.0 finalises and loses the
partition, and the program under test then gets its folders. With CONTROL=1 no bit flips.
"""

import glob
import os
import shutil
import time

from common import BINARY, CONTROL, conclude, noise, old, until
from hosts import PREVIOUS, Hosts, group
from upgrades import SETTINGS, fill, read_back, roll

STRANDED = os.environ.get("CASE") == "stranded"
values = {f"{{p{player}}}/save": noise(1000) for player in range(1000)}
replicas = group("rep", 0)
cluster = Hosts(2, 1, SETTINGS, program=PREVIOUS)
fill(cluster, values)
program = BINARY
if STRANDED:
    # It looks for the program before it beside its own file.
    program = shutil.copy(old("e34ee3ac"), cluster.dir)
    os.symlink(PREVIOUS, f"{cluster.dir}/lockstep-format-18")
roll(cluster, program)


def largest(name):
    return max(glob.glob(f"{cluster.folder(name)}/data/*.sst"), key=os.path.getsize, default="")


def has_parity(name):
    table = largest(name)
    return table and os.path.getsize(table) > 250_000 and os.path.exists(table[:-3] + "parity")


assert until(lambda: all(map(has_parity, replicas)), 60), "no parity was written"
time.sleep(2)
for at, name in enumerate([] if CONTROL else replicas):
    with open(largest(name), "r+b") as file:
        file.seek(-12 - at, 2)
        byte = file.read(1)[0]
        file.seek(-1, 1)
        file.write(bytes([byte ^ 0x10]))
finalised = cluster.run("upgrade", "finalise")
assert finalised.returncode == 0, finalised.stdout
if STRANDED:
    assert CONTROL or read_back(cluster, values) != "whole", "0.3.0 has kept the partition"
    cluster.kill(*replicas)
    cluster.programs = dict.fromkeys(replicas, BINARY)
    cluster.start(*replicas)

until(lambda: read_back(cluster, values) == "whole", 30)
answer, is_served = read_back(cluster, values), cluster.ready(*replicas, seconds=20)
is_sound = is_served and cluster.run("verify").returncode == 0
conclude(
    answer != "whole" or not is_sound,
    f"after the upgrade, confirmed rows are {answer}, and all replicas are sound: {is_sound}",
)
