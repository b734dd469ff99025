"""Trades that add no data outrun compaction on disks of the documented size, and are refused.

It is disk_outgrows_sizing.py with eight callers who never wait: 128 MB of items on volumes of 2.5
times that change hands six times. No trade may be refused within its timeout of 3 s, or with
CASE=impatient of 1 s. CASE=crowd has 50 callers. With CASE=alone only one volume is small, and its
replica must neither stop nor stay behind. With CASE=large each trade has 8 MB. It needs `unshare`.
"""

import os
import random
import secrets
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from common import conclude, say, until, word
from volumes import Volumes

ITEMS, PLAYERS, TURNOVERS = 16_000, 2000, 6
CALLERS, AT_ONCE = {"crowd": (50, 10), "large": (4, 1000)}.get(os.environ.get("CASE"), (8, 20))
TIMEOUT_MS = 1000 if os.environ.get("CASE") == "impatient" else 3000
IS_ALONE = os.environ.get("CASE") == "alone"
cluster = Volumes(275 if IS_ALONE else 305, settings="checkpoint_interval_s = 1")
for name in cluster.replicas[1:] * IS_ALONE:
    cluster.grow(name, 1220)
owners, answers, waits, lacked_room, stop = {}, Counter(), [], set(), threading.Event()


def trade(items, timeout_ms):
    """Gives each item to another player, or to its first. Retries under one id."""
    buyers = {it: (owners.get(it, 0) + random.randrange(1, PLAYERS)) % PLAYERS for it in items}
    sold = [{"key": f"{{p{owners[it]}}}/item/{it}", "delete": True} for it in items if it in owners]
    bought = [{"key": f"{{p{buyers[it]}}}/item/{it}", "put": "x" * 8000} for it in items]
    request = {"mutations": sold + bought, "timeout_ms": timeout_ms, "id": secrets.token_hex(8)}
    for _ in range(5):
        sent = time.time()
        answer = word(cluster.send("POST", "/v1/update", request))
        answers[answer] += 1
        waits.append(time.time() - sent)
        if answer == "committed":
            owners.update(buyers)
            return True
        time.sleep(0.3)
    return False


def call(caller):
    own = range(caller, ITEMS, CALLERS)
    trades = range(TURNOVERS * len(own) // AT_ONCE)
    return all(trade(random.sample(own, AT_ONCE), TIMEOUT_MS) for _ in trades)


def watch():
    while not stop.wait(0.02):
        notes = {name: str(cluster.notes(name)) for name in cluster.replicas}
        lacked_room.update(name for name in notes if "no room for more rows" in notes[name])


assert all(trade(range(first, first + AT_ONCE), 10_000) for first in range(0, ITEMS, AT_ONCE))
answers.clear()
threading.Thread(target=watch, daemon=True).start()
with ThreadPoolExecutor(CALLERS) as callers:
    list(callers.map(call, range(CALLERS)))
stop.set()
say(f"{sorted(lacked_room)} ran out of room, and the longest wait was {max(waits):.1f} s")
is_verified = until(lambda: cluster.command("verify", timeout=120).returncode == 0, 120)
has_failed = not is_verified or set(answers) != {"committed"} or bool(cluster.exited())
was_outrun = cluster.replicas[0] in lacked_room if IS_ALONE else len(lacked_room) > 1
assert has_failed or was_outrun, "compaction kept up, so nothing has been shown"
conclude(
    has_failed,
    f"trades got {dict(answers)}. Stopped: {sorted(cluster.exited())}. Verified: {is_verified}",
)
