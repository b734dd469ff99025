"""No row may be lost and no answer wrong while transfers, or the ordering, are disturbed.

CASE=transfers empties replicas, and kills or pauses both ends of the transfer and the third
replica. CASE=power cuts all power around the switch of stores, and needs TMPDIR on a tmpfs.
CASE=order slows, pauses, cuts off and kills leaders and active replicas, and sets clocks.
Beside the benchmark, each writer reads its rows through another node as soon as it has an answer,
even if that is only *saved*. The writes are then replayed on a map, by position. SEED draws the
faults, and SPAN says for how many seconds.
"""

import bisect
import itertools
import os
import random
import re
import secrets
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter
from dataclasses import dataclass, replace

from common import BINARY, HERE, PORT, SRC, conclude, lockstep, say, scratch, until
from harness import tag_on
from stalls import Faulty

CASE, SECONDS = os.environ.get("CASE", "transfers"), int(os.environ.get("SPAN", "60"))
SEED = int(os.environ.get("SEED", secrets.randbelow(10**6)))
PARTITIONS, LANES = (2, 1) if CASE != "order" else (3, 3)
dice, shims = random.Random(SEED), scratch()
os.mkdir(f"{shims}/synced")
syncs = f"{SRC}/tests/power/synced.c" if CASE == "power" else f"{HERE}/slow_syncs.c"
build = ["cc", "-shared", "-fPIC", syncs, f"{HERE}/shifted_clock.c", "-o", f"{shims}/shims.so"]
subprocess.run(build, check=True)


class Shimmed(Faulty):
    def spawn(self, name, *arguments):
        before = dict(os.environ)
        os.environ.update(SLOW_SYNCS=f"{shims}/{name}.slow", AHEAD=f"{shims}/{name}.ahead")
        os.environ.update(LD_PRELOAD=f"{shims}/shims.so", SYNCED=f"{shims}/synced", UNSYNCED="")
        os.environ.update(SLOW_SYNC_MS="150" if CASE != "order" else "60")
        super().spawn(name, *arguments)
        os.environ.clear()
        os.environ.update(before)

    def log(self, name):
        with open(f"{self.dir}/{name}.log") as file:
            return file.read()


CUTTABLE = ["rep-0-0", "rep-0-1"] if CASE != "order" else ["seq-0-0", "seq-1-1", "rep-2-2"]
cluster = Shimmed(
    {"checkpoint_interval_s": 1, "memory_mb": 768},
    proxied=lambda a, b: (a in CUTTABLE) and (CASE == "order" or b.startswith("rep-0")),
    partitions=PARTITIONS,
    lanes=LANES,
)
TAGS = [f"{{{tag_on(at, PARTITIONS, stem)}}}/" for at in range(PARTITIONS) for stem in "st"]
KEYS = [f"{tag}{number}" for tag in TAGS for number in range(6)]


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


writes, reads, tally, is_over, faults = [], [], Counter(), threading.Event(), []


def call(route, body, node):
    sent = time.monotonic()
    answer = cluster.send("POST", route, {**body, "timeout_ms": 1000}, node, patience=8)
    tally[answer.get("reason", {}).get("code", answer["status"])] += 1
    return Call(body, node, sent, time.monotonic(), answer)


def read(node, tags, **more):
    done = call("/v1/read", {"prefixes": tags, **more}, node)
    if done.answer["status"] == "committed":
        reads.append(done)


def write(writer):
    """Repeats each write under its id until it has an outcome, so that all positions are known."""
    for number in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
        put, deleted = random.sample(KEYS, 2)
        mutations = [{"key": put, "put": f"{writer}.{number}"}, {"key": deleted, "delete": True}]
        mutations.append({"key": random.choice(TAGS) + "sum", "add": 1})
        mutations.append({"key": random.choice(TAGS) + "fees", "deposit": 1})
        mutations = random.sample(mutations, random.randint(1, 4))
        body = {"id": secrets.token_hex(16), "id_is_random": True, "mutations": mutations}
        sent, first, saved_only = time.monotonic(), None, random.random() < 0.5
        tags = sorted({it["key"].split("/")[0] + "/" for it in mutations})
        while True:
            node = random.choice(cluster.sequencers)
            done = call("/v1/update", {**body, "saved_only": saved_only and not first}, node)
            if done.answer["status"] in ("saved", "committed") and not first:
                first = done
                read(random.choice(cluster.sequencers), tags)
            if done.answer["status"] == "committed":
                break
            time.sleep(0.02)
        if done.position > first.position:
            faults.append(f"it ran after its saved position: {first} {done}")
        writes.append(replace(done, sent=sent, answered=first.answered))


def browse(node, tags):
    while not is_over.wait(0.03):
        more = {"max_age_ms": random.choice([0, 60, 150, 500, 2000])}
        if writes and random.random() < 0.3:
            more["min_epoch"] = writes[-1].position[0]
        is_strict = node.startswith("seq") and random.random() < 0.5
        read(node, random.sample(tags, random.randint(1, 2)), **({} if is_strict else more))


def faults_of(reads):
    state, unapplied = {}, sorted(writes, key=lambda it: it.position, reverse=True)
    for it in sorted(reads, key=lambda it: it.position):
        while unapplied and unapplied[-1].position < it.position:
            for mutation in unapplied.pop().body["mutations"]:
                key, counts = mutation["key"], "add" in mutation or "deposit" in mutation
                state[key] = str(int(state.get(key, 0)) + 1) if counts else mutation.get("put")
        prefixes = tuple(it.body["prefixes"])
        due = sorted(row for row in state.items() if row[1] and row[0].startswith(prefixes))
        if [(row["key"], row["value"]) for row in it.answer.get("rows", [])] != due:
            yield f"wrong rows: {it}, and not {due}"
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


def for_a_while(begin, end, longest=2.0):
    begin()
    time.sleep(dice.uniform(0.05, longest))
    end()


def restart(*names):
    say("restart", *names)
    for_a_while(lambda: cluster.kill(*names), lambda: cluster.start(*names))


def pause(*names):
    say("pause", *names)
    for_a_while(lambda: cluster.pause(*names), lambda: cluster.resume(*names), 4)


def cut_off(name):
    say("cut off", name)
    others = [b for a, b in cluster.routes if a == name]
    for_a_while(lambda: cluster.cut([name], others), cluster.heal, 4)


def switch(kind, names, is_on):
    for name in names:
        path = f"{shims}/{name}.{kind}"
        open(path, "w").close() if is_on else os.path.exists(path) and os.remove(path)


def await_all():
    done = lockstep("status", "--wait", "--endpoint", f"127.0.0.1:{PORT}", check=False, seconds=200)
    if done.returncode:
        faults.append(f"the cluster did not recover: {done.stdout[-1500:]}")
    return not done.returncode


def disturb_transfer():
    recipient, donor, third = dice.sample(cluster.partition(0), 3)
    folder, old = f"{cluster.dir}/{recipient}", f"{cluster.dir}/{recipient}.old"
    is_third_down, is_slow = dice.random() < 0.5, dice.random() < 0.6
    cluster.kill(recipient, *[third] * is_third_down)
    has_old = os.path.exists(old)
    os.rename(folder, f"{old}.next")
    if has_old:
        os.rename(old, folder)
    os.rename(f"{old}.next", old)
    if has_old and dice.random() < 0.3:
        shutil.rmtree(folder)
    say(f"{recipient} has {'an old' if os.path.exists(folder) else 'no'} disk; {is_third_down=}")
    switch("slow", [recipient], is_slow)
    seen = len(cluster.log(recipient))
    cluster.start(recipient)
    for _ in range(dice.randint(1, 3)):
        sign = dice.choice(["fetching a sibling's state"] * 2 + ["transfer has ended"])
        end = time.time() + 4
        while sign not in cluster.log(recipient)[seen:] and time.time() < end:
            time.sleep(0.005)
        if time.time() >= end:
            break
        tally[f"at: {sign}"] += 1
        seen = len(cluster.log(recipient))
        time.sleep(dice.uniform(0, 1 if is_slow else 0.1) * sign.startswith("fetching"))
        running = [it for it in cluster.partition(0) if it in cluster.processes]
        siblings = [it for it in running if it != recipient]
        fault, names = dice.choice(
            [(restart, [recipient]), (restart, siblings), (restart, running), (pause, siblings)]
            + [(pause, [recipient]), (cut_off, [dice.choice(CUTTABLE)]), (restart, [donor])]
        )
        fault(*names)
    switch("slow", [recipient], False)
    cluster.start(*[third] * is_third_down)


def cut_power_in_transfer():
    recipient, third, _ = dice.sample(cluster.partition(0), 3)
    cluster.kill(recipient, *[third] * (dice.random() < 0.5))
    shutil.rmtree(f"{cluster.dir}/{recipient}")
    seen, end = len(cluster.log(recipient)), time.time() + 8
    cluster.start(recipient)
    sign = dice.choice(["fetching a sibling's state", "transfer has ended"])
    while sign not in cluster.log(recipient)[seen:] and time.time() < end:
        time.sleep(0.001)
    tally[f"at: {sign}"] += time.time() < end
    time.sleep(dice.uniform(0, 0.4 if sign.startswith("fetching") else 0.03))
    cluster.kill(*set(cluster.names) & set(cluster.processes))
    cluster.forget_notes("*")
    drop = [sys.executable, "-B", f"{SRC}/tests/power/disks.py", cluster.dir, f"{shims}/synced"]
    say("power cut", recipient, sign, subprocess.check_output(drop, text=True).strip())
    cluster.start(*cluster.names)
    assert cluster.ready(cluster.sequencers[0])


def disturb_order():
    lane, clocked = dice.randrange(LANES), dice.choice(cluster.names)
    leader = cluster.leader("lane_leader", cluster.lane(lane))
    slowed = dice.sample(
        cluster.lane(dice.choice([lane, dice.randrange(LANES)])), dice.choice([2, 3])
    )
    say("slow", *slowed, "ahead", clocked)
    switch("slow", slowed, True)
    switch("ahead", [clocked], True)
    time.sleep(dice.uniform(0.5, 2))
    active = f"rep-{lane}-{leader[-1]}"
    refuge = cluster.leader("lane_leader", cluster.lane((lane + dice.choice([1, 2])) % LANES))
    victims = [[leader], [refuge], [active], [leader, active], [leader, refuge]]
    victims += [[cluster.leader("epoch_leader", cluster.sequencers)], cluster.partition(lane)]
    fault = dice.choice([restart, pause, pause, cut_off])
    fault(*([dice.choice(CUTTABLE)] if fault is cut_off else dice.choice(victims)))
    switch("slow", slowed, False)
    switch("ahead", [clocked], False)


load = ["--players", "4000", "--endpoint", f"127.0.0.1:{PORT}", "--cross", "0.5", "--warmup", "0"]
load += ["--filler-bytes", "20000" if CASE != "order" else "0", "--fee", "0.1"]
lockstep("bench", *load, "--seconds", "1", "--rate", "10", seconds=200)
load += [
    "--seconds",
    str(SECONDS + 20),
    "--rate",
    "1000",
    "--drop-rate",
    "200",
    "--buy-rate",
    "100",
]
load += ["--list-rate", "20", "--reads", "0.3", "--read-age-ms", "200", "--retries", "0.05"]
bench = subprocess.Popen([BINARY, "bench", *load], stdout=-1, stderr=subprocess.STDOUT, text=True)
cluster.processes["bench"] = bench
threads = [threading.Thread(target=write, args=(it,), daemon=True) for it in range(8)]
for name in cluster.names:
    own = TAGS if name.startswith("seq") else TAGS[2 * int(name.split("-")[1]) :][:2]
    threads.append(threading.Thread(target=browse, args=(name, own), daemon=True))
for thread in threads:
    thread.start()
say(f"{SEED=}")
end = time.time() + SECONDS
while await_all() and time.time() < end:
    {"transfers": disturb_transfer, "power": cut_power_in_transfer, "order": disturb_order}[CASE]()
is_over.set()
if not until(lambda: not any(it.is_alive() for it in threads), 60):
    faults.append("a write has no outcome")
for name in cluster.sequencers:
    read(name, TAGS)
report = cluster.processes.pop("bench").communicate(timeout=300)[0]
verified = lockstep("verify", "--endpoint", f"127.0.0.1:{PORT}", check=False)
faults += [report[-1500:]] * bool(bench.returncode) + [verified.stdout] * bool(verified.returncode)
faults += [f"{name} ended" for name, it in cluster.processes.items() if it.poll() is not None]
for name in cluster.names:
    alarming = (
        "panicked",
        "different results",
        "trying again",
        "arrived damaged",
        "differ",
        "mended",
    )
    lines = [it for it in cluster.log(name).splitlines() if any(word in it for word in alarming)]
    faults += [f"{name}: {it}" for it in lines[:3]]
    tally.update(re.findall(r"outcome\W+(\w+)", cluster.log(name)))
    counters = cluster.status(name).get("counters", {})
    shown = ("diverted", "hedged", "read_served", "read_logged")
    tally.update({f"#{it}": int(counters.get(it, 0)) for it in shown})
say(f"{len(writes)} writes, {len(reads)} reads, {dict(tally)}")
for is_strict in (False, True):
    alike = [it for it in reads if ("max_age_ms" not in it.body) == is_strict]
    planted = replace(alike[0], sent=alike[-1].sent, answered=alike[-1].answered)
    assert any(it.startswith("stale") for it in faults_of([planted])), "the control failed"
faults += faults_of(reads)
if faults and os.environ.get("KEEP"):
    subprocess.run(f"mkdir -p $KEEP && cp {cluster.dir}/*.log $KEEP", shell=True)
conclude(faults, f"{len(faults)} faults {faults[:4]}")
