"""A drop's buyers' partitions stop again and again, while their rows are written in every other
way.

Each request is repeated under its id until it is decided. The decisions are then replayed in the
order of their positions on one map, which must give every result and the final rows. No node may
end, or count a mismatch. FAULTS lists the faults, SIDE is the share of other writes, and CONTROL=1
leaves the faults out.
"""

import asyncio
import collections
import contextlib
import os
import random
import re
import shutil
import signal
import threading
import time
import urllib.request

from common import CONTROL, Cluster, conclude, say
from harness import tag_on
from script_module import SCRIPT_MODULE, arguments

SECONDS, SIDE = float(os.environ.get("SECONDS_", 40)), float(os.environ.get("SIDE", 0.3))
FAULTS = os.environ.get("FAULTS", "pause,lag,kill").split(",")
BUYERS, RATE = int(os.environ.get("BUYERS", 60)), int(os.environ.get("RATE", 1500))
c = Cluster(3, int(os.environ.get("LANES", 2)), settings=os.environ.get("SETTINGS", ""))
assert c.send("PUT", "/v1/modules/s", SCRIPT_MODULE)["status"] == "committed"
DROP = f"{{{tag_on(0, 3)}}}/sold"
buyers = [f"{{b{number}}}" for number in range(BUYERS)]
decided, words, wrong = [], collections.Counter(), []
events = collections.defaultdict(collections.Counter)


def draw():
    a, b = random.sample(buyers, 2)
    item, text = f"{a}/i/{random.randrange(3)}", str(random.getrandbits(40))
    if random.random() > SIDE:
        size = random.choice([1] * 30 + [70, 70, 900 if SIDE > 0.1 else 1])
        change = random.choice([("put", item, text * size), ("delete", item), ("get", item)])
        steps = [("add", DROP, "1"), ("add", a + "/c", "-1"), ("get", item), change]
        steps += [("get", b + "/r"), ("get", a + "/d")]
        steps += [("need", item, "none")] * (random.random() < 0.1)
        return steps, {"writes": [DROP, a + "/c", item], "reads": [b + "/r", a + "/d"]}
    key = a + random.choice(["/c", "/d", "/r"])
    return random.choice(
        [
            ([("add", key, "7")], {"writes": [key]}),
            ([("deposit", key, "11")], {"deposits": [key]}),
            (
                [("deposit", key, "13"), ("add", f"{{{text[:3]}}}", "1")],
                {"deposits": [key], "writes": [f"{{{text[:3]}}}"]},
            ),
            ([("add", key, "5"), ("add", b + "/c", "-5")], {"writes": [key, b + "/c"]}),
            ([("add", key, "3"), ("add", b + "/c", "-3")], {"discover": True}),
            ([("clear", a + "/i/")], {"write_prefixes": [a + "/i/"]}),
            ([("put", item, text)], {"write_prefixes": [a + "/"]}),
            (
                [("add", DROP, "1"), ("deposit", key, "17")],
                {"writes": [DROP], "deposits": [key]},
            ),
        ]
    )


def play(rows, steps):
    changes, out = {}, ""

    def get(key):
        return changes[key] if key in changes else rows.get(key)

    for verb, key, *rest in steps:
        if verb in ("add", "deposit"):
            changes[key] = str(int(get(key) or 0) + int(rest[0]))
            out += changes[key] * (verb == "add")
        elif verb == "get" and get(key) is not None:
            out += f"{len(get(key))}{get(key)[:40]}"
        elif verb in ("put", "delete"):
            changes[key] = rest[0] if rest else None
        elif verb == "need" and get(key) is None:
            return "aborted", ""
        elif verb == "clear":
            found = [it for it in (key + digit for digit in "012") if get(it) is not None]
            changes.update(dict.fromkeys(found))
            out += str(len(found))
    rows.update(changes)
    return "committed", out


idle = collections.defaultdict(list)


async def decide(body):
    while time.time() < end + 60:
        node = random.choice(c.sequencers)
        try:
            link = idle[node].pop() if idle[node] else await c.connect(node)
            answer = await asyncio.wait_for(c.post(link, "/v1/call", body), 8)
            idle[node].append(link)
        except (TimeoutError, OSError, EOFError):
            answer = {"status": "unreachable"}
        words[answer["status"], answer.get("reason", {}).get("code")] += 1
        if answer["status"] in ("committed", "aborted"):
            at = answer["position"]
            return (at["epoch"], at.get("index", 0)), answer["status"], answer.get("result", "")
        await asyncio.sleep(0.3)
    wrong.append(f"never decided: {body} {answer}")


async def request(new_id):
    steps, declared = draw()
    prefix = random.choice([steps[-1][1].split("/")[0]] * 4 + ["", random.choice(buyers)])
    name = new_id(prefix) if random.random() < 0.7 else f"{prefix}{random.getrandbits(90)}"
    body = {"procedure": "s.run", "args": arguments(steps), "id": name, "timeout_ms": 2000}
    first = asyncio.ensure_future(decide(body | declared))
    if random.random() < SIDE / 3:
        await asyncio.sleep(random.choice([0, 0.004, 0.01, 0.03, 0.1]))
        if (second := await decide(body | declared)) != await first:
            wrong.append(f"{name} was answered {first.result()} and {second}")
    if await first:
        decided.append((*first.result(), steps))


async def load():
    tasks = set()
    while time.time() < end:
        with contextlib.suppress(OSError):
            new_id = await asyncio.to_thread(c.dated_ids)
        for _ in range(2000):
            for _ in range(RATE // 300 * (len(tasks) < 1500 and time.time() < end)):
                tasks.add(task := asyncio.ensure_future(request(new_id)))
                task.add_done_callback(tasks.discard)
            await asyncio.sleep(0.002)
    await asyncio.gather(*tasks)


def count(*names):
    for name in names:
        text = urllib.request.urlopen(f"http://127.0.0.1:{c.ports[name]}/metrics").read().decode()
        wanted = r"^lockstep_(\S*(?:proxy|preview|mismatch|differed)\S*) (\d+)"
        for what, number in re.findall(wanted, text, re.M):
            what = (re.findall(r'event="(\w+)"', what) or [what.split("{")[0]])[0]
            events[what][c.processes[name].pid] = int(number)


def fault(kind):
    victims = [f"rep-{home}-{zone}" for home in [random.choice([1, 2])] for zone in range(3)]
    random.shuffle(victims)
    restarted, gap = [], random.uniform(0.25, 0.9)
    if kind == "move":
        isolate = ["--isolate", random.choice(buyers)[1:-1]] * (words["move"] % 2)
        flags = ["resize", "--yes", "--partitions", "3", *isolate]
        resize = threading.Thread(target=lambda: words.update([c.command(*flags).returncode]))
        resize.start()
        while resize.is_alive() and not wrong:
            resize.join(random.uniform(0.3, 1.5))
            fault("pause")
    if kind == "both":
        victims = c.replicas[3:]
    if kind == "lag":
        c.signal(signal.SIGSTOP, victims[0])
        time.sleep(random.uniform(0.05, 1))
        c.signal(signal.SIGSTOP, *victims[1:])
        c.signal(signal.SIGCONT, victims[0])
        time.sleep(random.uniform(0.002, 0.06))
    if kind == "old":
        folder = next(it for it, _, _ in os.walk(c.dir) if it.endswith("/" + victims[0]))
        c.signal(signal.SIGSTOP, victims[0])
        time.sleep(0.05)
        shutil.copytree(folder, c.dir + "/copy")
        c.signal(signal.SIGCONT, victims[0])
        time.sleep(1)
        count(victims[0])
        c.kill(victims[0])
        shutil.rmtree(folder)
        os.rename(c.dir + "/copy", folder)
        c.start(victims[0])
        time.sleep(random.uniform(0.05, 0.5))
    if kind in ("kill", "host", "seq"):
        count(*c.names)
    c.signal(signal.SIGSTOP, *victims)
    for _ in range(3 * (kind == "flap")):
        time.sleep(gap)
        c.signal(signal.SIGCONT, *victims)
        time.sleep(random.uniform(0.01, 0.3))
        c.signal(signal.SIGSTOP, *victims)
    if kind in ("kill", "host", "seq"):
        time.sleep(random.uniform(0, 0.4))
        hosts = random.sample(c.replicas[:3], random.randint(1, 3))
        restarted = {"kill": victims, "host": hosts, "seq": [random.choice(c.sequencers)]}[kind]
        c.kill(*restarted)
        time.sleep(gap * (kind == "kill"))
        c.start(*restarted)
    time.sleep(gap)
    c.signal(signal.SIGCONT, *victims)
    if not c.ready(*c.names, seconds=30):
        wrong.append(f"not serving after {kind}")


def faults():
    time.sleep(2)
    while time.time() < end - 2 and not CONTROL and not wrong:
        words[kind := random.choice(FAULTS)] += 1
        fault(kind)
        time.sleep(random.uniform(0.6, 1.6))


end = time.time() + SECONDS
(thread := threading.Thread(target=faults, daemon=True)).start()
asyncio.run(load())
thread.join()
rows = {}
for position, *answer, steps in sorted(decided):
    if (expected := play(rows, steps)) != tuple(answer):
        wrong.append(f"at {position}, {str(steps)[:300]} gave {answer}, not {expected}")
read = c.send("POST", "/v1/read", {"keys": list(rows), "timeout_ms": 20000})["rows"]
if {it["key"]: it["value"] for it in read} != {k: v for k, v in rows.items() if v is not None}:
    wrong.append("the final rows differ")
time.sleep(2)
wrong += c.exited().items()
count(*set(c.names) - set(c.exited()))
totals = {what: sum(it.values()) for what, it in events.items()}
wrong += [it for it in totals.items() if it[1] and re.search("mismatch|differed", it[0])]
say(dict(words), totals)
conclude(wrong, f"{len(decided)} decisions, {len(wrong)} faults {wrong[:3]}")
