"""Ids are repeated around and long after their window, while nodes die and lose their disks.

Each request adds 1 to a key of its own, so the data says how often it ran. Every answer is judged
against that. After the port, it takes a seed, the seconds of load, and `receipt_retention_s`.
"""

import collections
import json
import random
import shutil
import signal
import sys
import threading
import time
import urllib.parse
import zlib
from dataclasses import dataclass, field
from pathlib import Path

from disk_mishaps import exited, power_cut, require, status
from harness import Cluster, conclude, word

WINDOW_S = 2
SEED = int(sys.argv[3]) if len(sys.argv) > 3 else random.randrange(1 << 30)
SECONDS = int(sys.argv[4]) if len(sys.argv) > 4 else 60
RETENTION_S = int(sys.argv[5]) if len(sys.argv) > 5 else None


@dataclass
class Order:
    body: dict
    key: str
    is_dated: bool
    sent: float = field(default_factory=time.monotonic)
    answers: list = field(default_factory=list)


class Shop(Cluster):
    def start(self, *names):
        file = Path(self.dir, "cluster.toml")
        text = file.read_text()
        if "[settings]" not in text:
            text += f"[settings]\nrequest_ttl_s = {WINDOW_S}\ncheckpoint_interval_s = 1\n"
            text += "memory_mb = 512\ncache_mb = 16\nelection_timeout_ms = 300\n"
            text += f"receipt_retention_s = {RETENTION_S}\n" if RETENTION_S else ""
            file.write_text(text)
        super().start(*names)


print("seed", SEED)
cluster = Shop(partitions=3, lanes=1 + SEED % 2, secure=SEED % 3 == 0)
orders, faults, done = [], [], threading.Event()


def dated_id(prefix, offset_ms, dice):
    try:
        date = int(cluster.dated_ids()()[2:14], 16)
    except OSError:
        return None
    text = f"{prefix}@t{max(1, date + offset_ms):012x}{dice.getrandbits(96):024x}"
    return f"{text}{zlib.crc32(text.encode()):08x}"


def new_order(dice):
    tag, other, home = (f"{{t{dice.randrange(9)}}}" for _ in range(3))
    name, prefix = f"{dice.getrandbits(64):x}", dice.choice([tag, home, ""])
    offset_ms = dice.choice([0, 0, dice.randint(-2100, -1800), dice.randint(0, 300)])
    dated = dice.random() < 0.6 and dated_id(prefix, offset_ms, dice)
    key = f"{tag}/{name}"
    body = {
        "id": dated or prefix + name,
        "id_is_random": bool(dated),
        "mutations": [{"key": key, "add": 1}, {"key": f"{other}/sum", "deposit": 1}],
        "checks": [{"key": "{gate}", "equals": "open"}] * (dice.random() < 0.3),
    }
    return Order(body, key, bool(dated))


def ask(order, dice, may_run=True):
    node = dice.choice(cluster.sequencers)
    was_ordered = any(it[0].startswith(("committed", "aborted", "saved")) for it in order.answers)
    if may_run and dice.random() < 0.8:
        extra = {"saved_only": dice.random() < 0.2, "timeout_ms": dice.choice([5, 300, 3000])}
        answer = cluster.send("POST", "/v1/update", order.body | extra, node, patience=4)
    else:
        path = f"/v1/requests/{urllib.parse.quote(order.body['id'])}?timeout_ms=2000"
        answer = cluster.send("GET", path, node=node, patience=4)
        if answer["status"] == "committed":
            # Until then, a copy may be ordered just after the look-up.
            is_final = was_ordered or not may_run
            answer = answer.get("found", {"status": "absent" if is_final else "not yet"})
    order.answers.append((word(answer), answer.get("position"), time.monotonic() - order.sent))
    return answer


def buy(dice):
    while not done.is_set():
        if dice.random() < 0.35 or not orders:
            orders.append(order := new_order(dice))
        else:
            order = dice.choice(orders[-dice.choice([5, 200, len(orders)]) :])
        if word(ask(order, dice)) == "unreachable":
            time.sleep(0.05)


def churn(dice):
    """Turns the gate, so that a second run would end otherwise. Large records force evictions."""
    while not done.is_set():
        node = dice.choice(cluster.sequencers)
        value = dice.choice(["open", "shut"])
        cluster.send("PUT", "/v1/keys/{gate}?timeout_ms=300", value, node, patience=2)
        for _ in range(10):
            tag = f"{{t{dice.randrange(9)}}}"
            body = {"id": dated_id(tag, 0, dice) or "", "keys": [f"{tag}/big"], "timeout_ms": 300}
            cluster.send("POST", "/v1/read", body, node, patience=2)
        time.sleep(0.02)


def break_something(dice):
    victim = dice.choice(cluster.replicas)
    group = [name for name in cluster.replicas if name[:5] == victim[:5]]
    kind = dice.choice(["power cut", "kill all", "wipe", "wipe", "roll back", "outage", "pause"])
    faults.append(kind)
    folder = f"{cluster.dir}/{victim}"
    if kind == "power cut":
        power_cut(cluster)
    elif kind == "kill all":
        cluster.kill(*cluster.names)
    elif kind == "wipe":
        cluster.kill(victim)
        shutil.rmtree(folder)
    elif kind == "roll back":
        cluster.kill(victim)
        shutil.copytree(folder, f"{folder}.old")
        cluster.start(victim)
        time.sleep(4)
        cluster.kill(victim)
        shutil.rmtree(folder)
        shutil.move(f"{folder}.old", folder)
    elif kind == "outage":
        cluster.kill(*group)
        time.sleep(2 * WINDOW_S)
    else:
        paused = dice.sample(cluster.sequencers, 2)
        for number in (signal.SIGSTOP, signal.SIGCONT):
            for name in paused:
                cluster.processes[name].send_signal(number)
            time.sleep(1.5 * WINDOW_S * (number == signal.SIGSTOP))
    cluster.start(*(name for name in cluster.names if name not in cluster.processes))
    require(cluster.ready(*cluster.names), f"no service after {faults}: {exited(cluster)}")
    while not status(cluster, victim).get("counters", {}).get("restartable"):
        time.sleep(0.2)
    if kind in ("wipe", "roll back"):
        # It must answer alone, from what it has fetched.
        siblings = [name for name in group if name != victim]
        cluster.kill(*siblings)
        time.sleep(2)
        cluster.start(*siblings)
        require(cluster.ready(*siblings), f"no service after {faults}: {exited(cluster)}")
    time.sleep(dice.uniform(0.5, 3))


def findings(order, runs):
    if RETENTION_S and not order.is_dated:
        # Log time is never ahead of real time. A copy that got no outcome may run later.
        last, _, after_s = order.answers[-1]
        if after_s > RETENTION_S or last.startswith("un"):
            runs = None
    within = [it for it in order.answers if runs is not None or it[2] < RETENTION_S]
    words = {it[0] for it in within}
    decided = {json.dumps(it[:2]) for it in within if it[0].startswith(("committed", "aborted"))}
    if len(decided) > 1:
        yield "its outcome changed"
    if runs is not None and (runs > 1 or decided and runs != ("committed" in words)):
        yield f"it ran {runs} times"
    if "refused:expired" in words and (runs or decided or "saved" in words):
        yield "a false `expired`"
    if "saved" in words and not runs and not order.body["checks"]:
        yield "it was saved, and never ran"
    if "refused:id_reused" in words:
        yield "a false `id_reused`"
    if not order.is_dated and words & {"refused:expired", "unknown:forgotten"}:
        yield "a chosen id had a window"
    if (runs or decided) and "absent" in words:
        yield "its record is gone"


for number in range(9):
    cluster.send("PUT", f"/v1/keys/{{t{number}}}/big", "x" * 60_000)
jobs = [buy] * 8 + [churn] * 2
threads = [
    threading.Thread(target=job, args=[random.Random(SEED * 100 + at)], daemon=True)
    for at, job in enumerate(jobs)
]
for thread in threads:
    thread.start()
dice, end = random.Random(SEED), time.time() + SECONDS
while time.time() < end:
    break_something(dice)
done.set()
for thread in threads:
    thread.join()
time.sleep(2 * WINDOW_S)
for order in dice.sample(orders, min(len(orders), 1000)):
    ask(order, dice, may_run=False)

rows = {}
for number in range(9):
    read = cluster.send("POST", "/v1/read", {"prefixes": [f"{{t{number}}}/"]})
    require(read["status"] == "committed", f"the last read was {word(read)}")
    rows |= {row["key"]: int(row["value"]) for row in read["rows"] if "big" not in row["key"]}
wrong = [(it, order) for order in orders for it in findings(order, rows.get(order.key, 0))]
if sum(value if key.endswith("/sum") else -value for key, value in rows.items()):
    wrong.append(("the deposits do not add up", None))
wrong += [("a node stopped", it) for it in exited(cluster).items()]
seen = collections.Counter(it[0] for order in orders for it in order.answers)
print(faults, dict(seen), *wrong[:10], sep="\n")
require(wrong or seen["refused:expired"] and seen["committed"], "no window ended")
summary = f"{len(wrong)} findings in {seen.total()} answers to {len(orders)} ids, seed {SEED}"
conclude(bool(wrong), summary)
