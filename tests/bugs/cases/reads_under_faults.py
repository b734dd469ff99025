"""Every read must give the rows of its position, and be as recent as it was asked to be.

Writers and readers run while nodes are killed, paused, cut off and given old disks, and while
slots move. Then the writes are replayed on a map, in the order of their positions. As a control,
the same check must catch one answer that is swapped for an earlier one.
With CASE=unmoved no slots move, since that takes minutes on a busy core.
"""

import bisect
import itertools
import os
import random
import shutil
import threading
import time
from collections import Counter
from dataclasses import dataclass, replace

from common import PORT, conclude, lockstep, say
from harness import tag_on
from stalls import Faulty

cluster = Faulty(proxied=lambda a, b: "rep-0-1" in (a, b) or "seq-0-2" in (a, b), partitions=3)
TAGS = [f"{{{tag_on(partition, 3, stem)}}}/" for partition in range(3) for stem in "st"]
KEYS = [f"{tag}{number}" for tag in TAGS for number in range(8)]
AGES_MS = [None, None, 0, 20, 100, 400, 1500]


@dataclass
class Call:
    body: dict
    node: str
    sent: float
    answered: float
    answer: dict

    @property
    def position(self):
        return self.answer["position"]["epoch"], self.answer["position"]["index"]


writes, reads, refusals, is_over = [], [], Counter(), threading.Event()


def call(route, body, node):
    sent = time.monotonic()
    answer = cluster.send("POST", route, {**body, "timeout_ms": 1000}, node, patience=6)
    return Call(body, node, sent, time.monotonic(), answer)


def write(writer):
    """Repeats each write under its id until it has an answer, so that all positions are known."""
    for number in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
        *put, deleted = random.sample(KEYS, 4)
        mutations = [{"key": key, "put": f"{writer}.{number}"} for key in put]
        mutations.append({"key": deleted, "delete": True})
        body, sent = {"id": f"{writer}.{number}", "mutations": mutations}, time.monotonic()
        while True:
            done = call("/v1/update", body, random.choice(cluster.sequencers))
            if done.answer["status"] == "committed":
                break
            time.sleep(0.02)
        writes.append(replace(done, sent=sent))
        time.sleep(0.005)


def read(node, tags):
    while not is_over.wait(0.01):
        body = {"prefixes": random.sample(tags, random.randint(1, 2))}
        if random.random() < 0.5:
            page = {"prefix": tags[0], "limit": 3, "reverse": random.random() < 0.5}
            body = {"ranges": [page]}
        if (age_ms := random.choice(AGES_MS[2 * node.startswith("rep") :])) is not None:
            body["max_age_ms"] = age_ms
            if writes and random.random() < 0.3:
                body["min_epoch"] = writes[-1].position[0]
        done = call("/v1/read", body, node)
        if done.answer["status"] == "committed":
            reads.append(done)
        else:
            refusals[done.answer.get("reason", {}).get("code", done.answer["status"])] += 1


def rows_of(body, state):
    def under(prefix):
        return sorted(it for it in state.items() if it[0].startswith(prefix))

    for page in body.get("ranges", []):
        return under(page["prefix"])[:: -1 if page["reverse"] else 1][: page["limit"]]
    return sorted(row for prefix in body["prefixes"] for row in under(prefix))


def faults_of(reads):
    state, unapplied = {}, sorted(writes, key=lambda it: it.position, reverse=True)
    for it in sorted(reads, key=lambda it: it.position):
        while unapplied and unapplied[-1].position < it.position:
            for mutation in unapplied.pop().body["mutations"]:
                state[mutation["key"]] = mutation.get("put")
        present = {key: value for key, value in state.items() if value}
        rows = [(row["key"], row["value"]) for row in it.answer.get("rows", [])]
        if rows != rows_of(it.body, present):
            yield f"wrong rows: {it}, and not {rows_of(it.body, present)}"

    strict = [it for it in reads if "max_age_ms" not in it.body]
    bounded = [it for it in reads if "max_age_ms" in it.body]
    yield from late_ones(writes + strict, writes + strict)
    yield from late_ones(bounded, writes)
    for it in bounded:
        is_too_old = it.answer["age_ms"] > it.body["max_age_ms"]
        if is_too_old or it.position[0] < it.body.get("min_epoch", 0):
            yield f"out of bounds: {it}"


def late_ones(calls, earlier):
    """Each call must lie after all that was answered when it was sent, or its age before."""
    earlier = sorted(earlier, key=lambda it: it.answered)
    times = [it.answered for it in earlier]
    newest = [(0, 0), *itertools.accumulate((it.position for it in earlier), max)]
    for it in calls:
        due = newest[bisect.bisect_left(times, it.sent - it.answer.get("age_ms", 0) / 1000)]
        if it.position <= due:
            yield f"stale: {it} is not after {due}"


def restart(name, meanwhile=lambda: None):
    cluster.kill(name)
    meanwhile()
    time.sleep(1)
    cluster.start(name)


def pause(*names):
    cluster.pause(*names)
    time.sleep(2)
    cluster.resume(*names)


def cut_off(name):
    cluster.cut([name], [it for it in cluster.names if it != name])
    time.sleep(2.5)
    cluster.heal()


def put_back(old, folder):
    shutil.rmtree(folder)
    shutil.copytree(old, folder)


threads = [threading.Thread(target=write, args=(it,), daemon=True) for it in range(4)]
for name in cluster.names:
    partition = int(name.split("-")[1])
    own = TAGS if name.startswith("seq") else TAGS[2 * partition :][:2]
    threads.append(threading.Thread(target=read, args=(name, own), daemon=True))
for thread in threads:
    thread.start()

folder, old = f"{cluster.dir}/rep-1-0", f"{cluster.dir}/old"
time.sleep(1)
disturbances = [
    lambda: restart("rep-1-0", lambda: shutil.copytree(folder, old)),
    lambda: cut_off("rep-0-1"),
    lambda: cut_off("seq-0-2"),
    lambda: pause("rep-0-0", "rep-1-1"),
    lambda: pause(*cluster.partition(2)),
    lambda: pause(cluster.leader("lane_leader", cluster.sequencers)),
    lambda: restart(cluster.leader("lane_leader", cluster.sequencers)),
    lambda: restart("rep-1-0", lambda: put_back(old, folder)),
    lambda: lockstep("resize", "--endpoint", f"127.0.0.1:{PORT}", "--yes", "--partitions", "2"),
]
for fault in disturbances[: -1 if os.environ.get("CASE") == "unmoved" else None]:
    before = len(reads)
    fault()
    assert cluster.ready(*cluster.sequencers, *cluster.replicas[:6])
    time.sleep(0.5)
    assert len(reads) > before, "nothing was read"
is_over.set()
for thread in threads:
    thread.join(60)
    assert not thread.is_alive(), "a write has no answer"

served = Counter(it.node for it in reads)
say(f"{len(writes)} writes, reads {dict(served)}, refusals {dict(refusals)}")
assert set(served) == set(cluster.names), "some node has served no read"
for is_strict in (False, True):
    alike = [it for it in reads if ("max_age_ms" not in it.body) == is_strict]
    planted = replace(alike[0], sent=alike[-1].sent, answered=alike[-1].answered)
    assert any(it.startswith("stale") for it in faults_of([planted])), "the control failed"
faults = list(faults_of(reads))
conclude(faults, f"{len(faults)} of {len(reads)} reads are wrong {faults[:3]}")
