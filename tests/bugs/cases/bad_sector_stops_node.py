"""A sector goes bad in one of a node's files, and the node stops at every start.

The guarantees call that damage, which a node mends. Linux has five errors for it. One file after
another gets such a sector while its node is stopped. With CONTROL=1 none does. It needs a C
compiler.
"""

import glob
import os
import struct
import subprocess
from errno import EBADMSG, EILSEQ, EIO, ENODATA, EUCLEAN

from common import CONTROL, HERE, Cluster, conclude, noise, say, scratch, until
from disk_mishaps import coins, pay_times

SECTOR = 4096
notes = scratch()
shim = f"{notes}/shim.so"
subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, f"{HERE}/bad_sector.c"], check=True)
os.environ.update(LD_PRELOAD=shim, BAD_SECTORS=notes)
cluster = Cluster(settings="checkpoint_interval_s = 1")
cluster.command("backup", "--to", f"{cluster.dir}/vault", check=True)


def largest(pattern, sector=0):
    return lambda folder: (max(glob.glob(f"{folder}/{pattern}"), key=os.path.getsize), sector)


def end_of_log(folder):
    """The block that a start writes again, from the copy in the note of the log's end."""
    with open(f"{folder}/data/end", "rb") as file:
        slots = file.read()
    starts = range(0, len(slots), 2 * SECTOR)
    number, offset = max(struct.unpack_from("<QQ", slots, at + 4) for at in starts)
    return f"{folder}/data/{number:012}.log", offset // SECTOR


MISHAPS = [
    *(("rep-0-0", largest("data/*.sst", 2), it) for it in (ENODATA, EILSEQ, EBADMSG, EUCLEAN)),
    ("rep-0-0", largest("data/MANIFEST"), ENODATA),
    ("rep-0-0", largest("data/changes/*.open", 2), EIO),
    ("rep-0-0", largest("registrar"), EIO),
    ("seq-0-1", end_of_log, EIO),
    ("seq-0-1", largest("data/end"), EIO),
    ("seq-0-1", largest("data/salt"), EIO),
    ("seq-0-1", largest("data/*.log", 1), EILSEQ),
]


def is_sound():
    serves = cluster.ready(*cluster.names, seconds=1)
    return serves and not cluster.command("verify").returncode


stopped, held = [], []
for number in range(10):
    cluster.update([{"key": f"{{p{number}}}", "put": noise(50_000)}])
for name, choose, error in MISHAPS:
    pay_times(cluster, "ann", 1)
    assert until(is_sound, 60)
    cluster.processes[name].terminate()
    cluster.processes.pop(name).wait()
    path, sector = choose(f"{cluster.dir}/{name}")
    # While it is open, no other file gets its inode.
    held.append(os.open(path, os.O_RDONLY))
    note = f"{notes}/{os.fstat(held[-1]).st_ino}"
    if not CONTROL:
        with open(note, "w") as file:
            file.write(f"{sector * SECTOR} {error}")
    cluster.start(name)
    mended = until(lambda: cluster.exited() or is_sound(), 40) is True
    say(os.path.basename(path), os.strerror(error), "mended" if mended else cluster.exited())
    if not mended:
        stopped.append(os.path.basename(path))
        os.remove(note)
        cluster.kill(name)
        cluster.start(name)
found = coins(cluster, "ann")
conclude(stopped or found != len(MISHAPS), f"not mended: {stopped}. Ann has {found} coins")
