"""Two worker threads take pages from one feed of Python's blocking client, which "many threads may
use at once". Both are given the same page, with no error, so each trade is handled twice.
The asyncio feed raises `RuntimeError` for this, and so did the blocking one before the fix of R42.
CONTROL=1 has the threads take turns.
"""

import contextlib
import threading
import time

from common import CONTROL, PORT, Cluster, conclude

import lockstep  # isort: skip

COUNT = 20
cluster, fed, errors = Cluster(), [], []
start = cluster.send("GET", "/v1/changes")["cursor"]
turn = threading.Lock() if CONTROL else contextlib.nullcontext()


def work(feed):
    try:
        while True:
            with turn:
                page = next(feed)
            fed.extend(it.writes[0].key for it in page.transactions)
    except (RuntimeError, lockstep.Refused) as error:
        errors.append(error)


with lockstep.connect_blocking(f"127.0.0.1:{PORT}") as client:
    feed = client.feed(start)
    for _ in range(2):
        threading.Thread(target=work, args=[feed], daemon=True).start()
    for trade in range(COUNT):
        assert cluster.update([{"key": f"trade/{trade}", "put": ""}])["status"] == "committed"
        time.sleep(0.1)
    time.sleep(2)
    assert len(set(fed)) == COUNT, (fed, errors)
    said = f"{COUNT} trades were given {len(fed)} times, with the errors {errors}"
conclude(len(fed) > COUNT, said)
