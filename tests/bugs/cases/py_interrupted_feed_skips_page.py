"""A reader with Python's blocking client limits each wait for a page with SIGALRM, as job runners
do, and then asks the same feed again. If the signal comes while the page is being decoded, the page
is dropped but the cursor has moved, so the feed goes on after a hole. If it comes sooner, the feed
just ends. Ctrl-C does the same. In Go and Rust, a reader that gives up stays where it was.
CONTROL=1 gives each page time enough.
"""

import random
import signal
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

from common import CONTROL, PORT, Cluster, conclude

import lockstep  # isort: skip

COUNT = 600
cluster = Cluster()
start = cluster.send("GET", "/v1/changes")["cursor"]
rows = [{"key": f"{{ann}}/{row}", "put": "x" * 50} for row in range(100)]
with ThreadPoolExecutor(4) as pool:
    assert all(it["status"] == "committed" for it in pool.map(cluster.update, [rows] * COUNT))
assert cluster.update([{"key": "last", "put": ""}])["status"] == "committed"


def give_up(*_):
    raise TimeoutError


def read(client):
    """Only the first wait is limited, and only while it is inside the client."""
    feed, fed = client.feed(start), []
    try:
        signal.setitimer(signal.ITIMER_REAL, 60 if CONTROL else random.uniform(0.001, 0.06))
        page = next(feed)
        signal.setitimer(signal.ITIMER_REAL, 0)
        fed += page.transactions
    except TimeoutError as error:
        if "run" not in [it.name for it in traceback.extract_tb(error.__traceback__)]:
            return "whole"
        time.sleep(0.3)
    for page in feed:
        fed += page.transactions
        if not page.transactions or fed[-1].writes[0].key == b"last":
            return "whole" if len(fed) == COUNT + 1 else "a hole"
    return "ended"


signal.signal(signal.SIGALRM, give_up)
with lockstep.connect_blocking(f"127.0.0.1:{PORT}") as client:
    endings = [read(client) for _ in range(20)]
holes, ended = endings.count("a hole"), endings.count("ended")
conclude(holes or ended, f"of 20 feeds, {holes} skipped a page and {ended} ended, with no error")
