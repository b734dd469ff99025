"""Views of the rows at the end of an epoch, which resizes.py takes beside its load.

The feed is judged first. Replayed on a map, it must then give every view.
"""

import bisect
import itertools
import json
import os
import re
import time
from collections import defaultdict

from calls import WALLETS, ask, code_of, outcome_of


def busy_tags(cluster, rng, count):
    """Tags from the feed's last lines, so mostly the benchmark's hot ones."""
    with open(f"{cluster.folder}.feed", "rb") as feed:
        feed.seek(max(0, feed.seek(0, os.SEEK_END) - 20_000))
        tags = re.findall(r'"key": ?"(\{[^}"]+\})', feed.read().decode(errors="replace"))
    return sorted(set(rng.choices(tags, k=count))) if tags else []


class Browser:
    """Sends reads of bounded age to any node. A proxy must also show what it has answered."""

    def __init__(self, run):
        self.cluster, self.client, self.views = run.cluster, run.client, run.record["views"]
        self.incidents = run.record["incidents"]

    def step(self, rng):
        name, address = rng.choice(list(self.cluster.addresses().items()))
        if self.client.proxies and rng.random() < 0.7:
            name = address = rng.choice(self.client.proxies)
        tags = [f"{{w{rng.randrange(rng.choice([4, WALLETS]))}}}/" for _ in range(3)]
        tags += [f"{{f{rng.randrange(24)}}}/", f"{{q{rng.randrange(self.client.queues)}}}/"]
        tags += busy_tags(self.cluster, rng, 3)
        prefixes = rng.sample(tags, 1 if name.startswith("rep") else rng.randint(1, 4))
        request = {"prefixes": prefixes, "max_age_ms": rng.choice([0, 60, 300, 5000])}
        if rng.random() < 0.3 and self.views:
            request["min_epoch"] = self.views[-1]["epoch"]
        sent = time.monotonic()
        answer = json.loads(ask(address, "/v1/read", request | {"timeout_ms": 1000}, 2)[0])
        if code_of(answer) == "history_changed":
            self.incidents.append(f"{name} lost no history, but gave {request} the answer {answer}")
        if answer["status"] == "committed":
            view = {"node": name, "sent": sent, "age_ms": answer.get("age_ms", 0)}
            rows = {row["key"]: row["value"] for row in answer.get("rows", [])}
            self.views.append(request | view | {"rows": rows, **answer["position"]})


class Answered:
    """The newest epoch of a write whose outcome had been answered by a given time."""

    def __init__(self, attempts):
        written = [it for it in attempts if "id" in it["request"] and outcome_of(it)]
        written.sort(key=lambda it: it["got"])
        self.times = [it["got"] for it in written]
        self.epochs = [0, *itertools.accumulate((outcome_of(it)[0][0] for it in written), max)]

    def before(self, moment):
        return self.epochs[bisect.bisect_left(self.times, moment)]


def tag_of(key):
    return key[: key.find("}") + 1]


def replay(feed, views):
    """Yields each view with the rows that it should have."""
    tags, lines = defaultdict(dict), list(reversed(feed))
    for view in sorted(views, key=lambda view: (view["epoch"], view["index"])):
        while lines and tuple(lines[-1]["position"].values()) < (view["epoch"], view["index"]):
            for write in lines.pop()["writes"]:
                rows, key = tags[tag_of(write["key"])], write["key"]
                if "deposit" in write:
                    rows[key] = str(int(rows.get(key, 0)) + write["deposit"])
                elif write["after"] is None:
                    rows.pop(key, None)
                else:
                    rows[key] = write["after"]
        rows = itertools.chain(*(tags[tag_of(prefix)].items() for prefix in view["prefixes"]))
        yield view, {key: value for key, value in rows if key.startswith(tuple(view["prefixes"]))}


def judge_views(record):
    for view, rows in replay(record["feed"], record["views"]):
        if view["rows"] != rows:
            odd = sorted(view["rows"].items() ^ rows.items())
            yield "bounded reads", f"{odd} differ in {view}"
    answered, proxy = Answered(record["attempts"]), record.get("spared_proxy")
    by_proxy = Answered([it for it in record["attempts"] if it["door"] == proxy])
    for view in record["views"]:
        due = max(answered.before(view["sent"] - view["age_ms"] / 1000), view.get("min_epoch", 0))
        if view["node"] == proxy and "min_epoch" not in view:
            due = max(due, by_proxy.before(view["sent"]))
        if view["age_ms"] > view["max_age_ms"] or view["epoch"] < due:
            yield "bounded reads", f"epoch {due} had been answered: {view}"


def doctored_views(record):
    views = record["views"]
    first, last = (next(it for it in order if it["rows"]) for order in (views, views[::-1]))
    yield "bounded reads", record | {"views": [first | {"sent": last["sent"]}]}
    yield "bounded reads", record | {"views": [last | {"rows": {}}]}
