"""A partition whose disks have been filled cannot start, serve reads or be emptied.

Each replica has a volume of 48 MiB. Sixty callers make small calls that write 4 MB each, so far
more than the margin is in the log when the partition first refuses. How much varies, so another
file takes 36 MiB just before. Deletions of absent keys then go on for a while, without chosen ids.
All replicas are killed and started, every row is deleted, and the disks must be freed. With
CONTROL=1 there is one caller, no other file and no such deletions. It needs `unshare`.
"""

import secrets
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import CONTROL, conclude, noise, say, word
from volumes import Volumes

CALLERS, BALLAST_MIB = (1, 0) if CONTROL else (60, 36)
cluster, rows, answers = Volumes(48, settings="request_ttl_s = 6"), [], Counter()


def copier():
    """A module whose `run` copies the row of its first argument to the keys in the next 18."""
    puts = b"".join(b"\x41%c\x20\0\x10\1" % argument for argument in range(2, 20))
    body = b"\0\x41\1\x10\0\x21\0" + puts + b"\x41\0\x0b"
    sections = {
        1: b"\2\x60\1\x7f\1\x7f\x60\2\x7f\x7f\0",
        2: b"\2\x08lockstep\3get\0\0\x08lockstep\3put\0\1",
        3: b"\1\0",
        7: b"\1\3run\0\2",
        10: bytes([1, len(body)]) + body,
    }
    return b"\0asm\1\0\0\0" + b"".join(bytes([kind, len(it)]) + it for kind, it in sections.items())


def ask(path, body, caller):
    via = cluster.sequencers[caller % 3]
    answer = word(cluster.send("POST", path, {**body, "timeout_ms": 3000}, via))
    answers[answer] += 1
    return answer


def update(mutations, caller=0):
    return ask("/v1/update", {"mutations": mutations}, caller)


def fill(caller):
    end = time.time() + 40
    while time.time() < end:
        keys = [f"{{p{caller}}}/{secrets.token_hex(8)}" for _ in range(18)]
        call = {"procedure": "m.run", "args": ["map", *keys], "reads": ["map"], "writes": keys}
        answer = ask("/v1/call", call, caller)
        if answer == "refused:disk_full":
            break
        if not answer.startswith("refused"):
            rows.append(keys)
    end = time.time() + 5
    while time.time() < end and not CONTROL:
        absent = [f"{{p{caller}}}/{secrets.token_hex(400)}" for _ in range(100)]
        update([{"key": key, "delete": True} for key in absent], caller)


def demand(what, send):
    end = time.time() + 40
    while (answer := send()) != "committed" and time.time() < end and not cluster.exited():
        time.sleep(0.3)
    if answer != "committed" or cluster.exited():
        say(dict(answers), [cluster.notes(name) for name in cluster.replicas])
        stopped = sorted(cluster.exited())
        conclude(True, f"{what} is {answer}. Stopped: {stopped}. MiB: {cluster.used_mib()}")


def read():
    return word(cluster.send("POST", "/v1/read", {"keys": rows[0][:1], "timeout_ms": 3000}))


cluster.send("PUT", "/v1/modules/m", copier())
assert any(update([{"key": "map", "put": noise(222_000)}]) == "committed" for _ in range(20))
ballast = [Path(f"{cluster.dir}/{name}/ballast") for name in cluster.replicas]
for path in ballast:
    path.write_bytes(bytes(BALLAST_MIB << 20))
with ThreadPoolExecutor(CALLERS) as callers:
    list(callers.map(fill, range(CALLERS)))
say(f"{4 * len(rows)} MB written; MiB in use: {cluster.used_mib()}", dict(answers))
demand("a read", read)
cluster.kill(*cluster.replicas)
cluster.start(*cluster.replicas)
demand("a read after a restart", read)
for keys in rows:
    demand("a deletion", lambda keys=keys: update([{"key": it, "delete": True} for it in keys]))
demand("the space", lambda: "committed" if max(cluster.used_mib()) < BALLAST_MIB + 4 else "in use")
for path in ballast:
    path.unlink()
demand("a write after all deletions", lambda: cluster.pay("ann"))
conclude(False, f"the partition was emptied, and takes writes. MiB in use: {cluster.used_mib()}")
