"""Watches over HTTP, beside the load of resizes.py. The replayed feed must give each update."""

import bisect
import contextlib
import http.client
import json
import time
from collections import Counter, defaultdict

from calls import WALLETS
from views import Answered, busy_tags, replay, tag_of

# A watch that hears its node, and is not called stale, may be this late beside the faults.
MAX_LAG_MS = 20_000
SILENCE_S = 3


class Watcher:
    """Each step is one connection. Some stop reading for a while."""

    def __init__(self, run):
        self.run, self.cluster, self.streams = run, run.cluster, run.record["streams"]

    def step(self, rng):
        replicas = list(self.cluster.addresses("rep").values())
        address = rng.choice(replicas if rng.random() < 0.2 else self.run.client.doors())
        tags = [f"{{w{n}}}" for n in [rng.randrange(4), *rng.sample(range(4, WALLETS), 12)]]
        tags += [f"{{{it}{rng.randrange(n)}}}" for it, n in zip("ftn", (24, 400, 4), strict=True)]
        queue = f"{{q{rng.randrange(self.run.client.queues)}}}/"
        prefixes = [tag + rng.choice(["", "/", "/c", "/s"]) for tag in tags] + [queue, queue + "a"]
        if self.run.options.inserters:
            prefixes += [f"{{j{rng.randrange(6)}}}/" + it for it in ("", "q/1/")]
        prefixes = sorted({*prefixes, *busy_tags(self.cluster, rng, 8)})
        stream = {"node": address, "sent": time.monotonic(), "updates": [], "heard_ms": 0}
        end = stream["sent"] + rng.choice([1, 10, 60])
        naps = rng.random() < 0.2
        with (
            contextlib.closing(http.client.HTTPConnection(address, timeout=SILENCE_S)) as link,
            contextlib.suppress(OSError, http.client.HTTPException),
        ):
            link.request("POST", "/v1/watch", json.dumps({"prefixes": prefixes}))
            reply = link.getresponse()
            while reply.status == 200 and time.monotonic() < end and not self.run.stopping.is_set():
                if not (line := reply.readline()).endswith(b"\n"):
                    break
                if line.startswith(b"data:"):
                    stream["updates"].append(json.loads(line[5:]))
                if not naps:
                    stream["heard_ms"] = time.time() * 1000
                elif rng.random() < 0.002:
                    time.sleep(rng.uniform(0, 8))
        self.streams.append(stream | {"prefixes": prefixes})
        time.sleep(0.1)


def follow(stream, answered, views, lasts):
    """Adds the view after each update, and each prefix's last. Yields what is out of order."""
    rows, epochs, ended = {}, {}, set()
    for update in stream["updates"]:
        prefix, epoch = update.get("prefix"), update.get("epoch", 0)
        if prefix is None:
            continue
        if prefix in ended or prefix not in stream["prefixes"]:
            yield f"nobody watches {update}"
        if update.get("ended") or update.get("stale"):
            rows.pop(prefix, None)
            ended |= {prefix} if update.get("ended") else set()
            continue
        if epoch < epochs.get(prefix, answered.before(stream["sent"])):
            yield f"it is older than {epochs.get(prefix, 'an answer')}: {update}"
        if not update.get("fresh") and prefix not in rows:
            yield f"a fresh copy was due: {update}"
        view = {} if update.get("fresh") else dict(rows.get(prefix, {}))
        view |= {row["key"]: row["value"] for row in update.get("rows", [])}
        rows[prefix] = {k: v for k, v in view.items() if k not in update.get("deleted", [])}
        after = None if update.get("fresh") else epochs.get(prefix)
        epochs[prefix] = epoch
        where = {"node": stream["node"], "prefixes": [prefix], "epoch": epoch, "index": 2**64}
        views.append(where | {"rows": rows[prefix], "after": after})
    lasts += [(prefix, epochs[prefix], stream["heard_ms"]) for prefix in rows]


def judge_watches(record):
    answered, views, lasts = Answered(record["attempts"]), [], []
    for stream in record["streams"]:
        for text in follow(stream, answered, views, lasts):
            yield "watches", f"at {stream['node']}, {text}"
    for view, rows in replay(record["feed"], views):
        if view["rows"] != rows:
            yield "watches", f"{sorted(view['rows'].items() ^ rows.items())} differ in {view}"
    changes = defaultdict(list)
    for line in record["feed"]:
        for write in line["writes"]:
            if "deposit" in write or write["before"] != write["after"]:
                change = (line["position"]["epoch"], line["time_ms"], write["key"], write)
                changes[tag_of(write["key"])].append(change)

    def between(prefix, after, through):
        of_tag = changes[tag_of(prefix)]
        start, end = (bisect.bisect_left(of_tag, (epoch + 1,)) for epoch in (after, through))
        return (it for it in of_tag[start:end] if it[2].startswith(prefix))

    for view in (it for it in views if it["after"] is not None):
        joined = list(between(view["prefixes"][0], view["after"], view["epoch"]))
        # Two writes in one epoch may undo each other.
        skipped = Counter((it[0], it[2]) for it in joined if it[0] < view["epoch"])
        if 1 in skipped.values() and not any("deposit" in it[3] for it in joined):
            yield "watches", f"one update joins the epochs of {joined[:4]}: {view}"
    for prefix, epoch, heard_ms in lasts:
        missed = next(between(prefix, epoch, 2**64), None)
        if missed and missed[1] < heard_ms - MAX_LAG_MS:
            yield "watches", f"{prefix} stood at {epoch} in silence, until {heard_ms}: {missed}"


def doctored_watches(record):
    def is_change(update):
        return update.get("rows") and not update.get("fresh") and update["prefix"][1] == "q"

    def with_updates(updates, **more):
        return record | {"streams": [stream | {"updates": updates} | more]}

    def changes(stream):
        return [it for it in stream["updates"] if is_change(it) and it["prefix"][-1] == "/"]

    stream = max(record["streams"], key=lambda it: len(changes(it)))
    updates, dropped = stream["updates"], changes(stream)[0]
    yield "watches", with_updates([it | {"rows": []} if it is dropped else it for it in updates])
    yield "watches", with_updates(updates + [dropped])
    yield "watches", with_updates(updates[: updates.index(dropped)], heard_ms=float("inf"))
