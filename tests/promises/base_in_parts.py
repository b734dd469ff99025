"""A base that is taken in parts, on tight disks, restores to exactly what was acknowledged.

    python3 tests/promises/base_in_parts.py LOCKSTEP [PORT]

The load puts, deletes and deposits under chosen ids. With CASE=moves, slots move and replicas are
killed meanwhile, and exports are taken. With CASE=quicker the load is about 4 MB a second, and no
base ends (H47). It needs `unshare`.
"""

import atexit
import json
import os
import random
import subprocess
import sys
import threading
import time
from collections import Counter

sys.path.append(os.path.dirname(os.path.abspath(__file__)) + "/../bugs/cases")

from bucket import Bucket  # noqa: E402
from common import BINARY, PORT, conclude, harness, lockstep, noise, say, scratch, until  # noqa: E402
from secure_up import Up  # noqa: E402
from volumes import Volumes  # noqa: E402

MOVES = os.environ.get("CASE") == "moves"
PAUSE = 0.015 if os.environ.get("CASE") == "quicker" else 0.035
TARGET = "s3://backups/shop"
TAGS = [f"p{number}" for number in range(800)]


class Slow(Bucket):
    link = threading.Lock()

    def around(self, method, key, perform):
        if method == "PUT" and "/pages/" in key:
            with self.link:
                time.sleep(1.8)
        return perform()


def save(tag):
    def value():
        return noise(20).ljust(10_000, ".")

    gone, *kept = random.sample(range(11), 11)
    mutations = [{"key": f"{{{tag}}}/{number}", "put": value()} for number in kept]
    mutations += [{"key": f"{{{tag}}}/{gone}", "delete": True}]
    mutations += [{"key": f"{{{random.choice(TAGS)}}}/fees", "deposit": 1}]
    name = noise(16)
    for _ in range(300):
        answer = cluster.update(mutations, id=name)
        if answer["status"] == "committed":
            return saves.append((tuple(answer["position"].values()), name, mutations))
        refusals[harness.word(answer)] += 1
        time.sleep(0.3)
    raise TimeoutError(answer)


def load():
    while not stopping.wait(PAUSE):
        save(random.choice(TAGS))


def rows_at(epoch):
    rows = {}
    for _, _, mutations in (it for it in list(saves) if it[0][0] <= epoch):
        for it in mutations:
            if "deposit" in it:
                rows[it["key"]] = str(int(rows.get(it["key"], 0)) + 1)
            elif "put" in it:
                rows[it["key"]] = it["put"]
            else:
                rows.pop(it["key"], None)
    return rows


def judge(what, export, epoch):
    rows = {it["key"]: it["value"] for it in map(json.loads, export.splitlines())}
    odd = {key for key, _ in rows.items() ^ rows_at(epoch).items()}
    say(what, "at", epoch, "has", len(rows), "rows, and", len(odd), "differ")
    findings.extend([f"{what} differs in {sorted(odd)[:5]}"] if odd else [])


def judge_restore(*flags):
    folder = scratch() + "/restored"
    words = ["restore", "--from", TARGET, "--dir", folder, "--json", *flags]
    epoch = json.loads(lockstep(*words, env=bucket.env, seconds=200).stdout)["epoch"]
    copy = Up(folder, PORT + 200)
    judge(f"a restore with {flags}", copy.run("export", "--rows-only").stdout, epoch)
    door = harness.Cluster.__new__(harness.Cluster)
    door.ports, door.sequencers, door.tls = {"seq": copy.port}, ["seq"], None
    for position, name, mutations in random.sample([it for it in saves if it[0][0] <= epoch], 300):
        answer = door.send("POST", "/v1/update", {"mutations": mutations, "id": name})
        if answer["status"] != "committed" or tuple(answer["position"].values()) != position:
            findings.append(f"the id {name} of {position} got {answer}")
    copy.stop(True)
    return epoch


def spans():
    check = lockstep("backup", "--check", TARGET, "--json", env=bucket.env, check=False)
    return check.returncode == 0 and json.loads(check.stdout)["spans"]


def export():
    done = cluster.command("export", "--rows-only", "--json", text=True)
    say("an export ended with", done.returncode, done.stderr[-200:])
    if done.returncode == 0:
        exports.append((done.stdout, json.loads(done.stderr.splitlines()[-1])["epoch"]))


def spawn(*words):
    process = subprocess.Popen([BINARY, *words, "--endpoint", f"127.0.0.1:{PORT}"])
    atexit.register(process.kill)
    return process


bucket, saves, exports, findings, refusals = Slow(PORT + 99), [], [], [], Counter()
os.environ.update(bucket.env)
cluster = Volumes(300 if MOVES else 184, 1 + MOVES, settings="memory_mb = 512")
for tag in TAGS:
    save(tag)
stopping, loader = threading.Event(), threading.Thread(target=load, daemon=True)
loader.start()
backup = spawn("backup", "--to", TARGET)
if MOVES:
    time.sleep(8)
    resize = spawn("resize", "--partitions", "1", "--yes")
    for victim in random.sample(cluster.replicas, 2):
        export()
        cluster.kill(victim)
        time.sleep(2)
        cluster.start(victim)
        assert cluster.ready(victim)
    assert resize.wait(300) == 0
assert backup.wait(300) == 0
time.sleep(5)
stopping.set()
loader.join()
assert until(lambda: cluster.command("backup", "--stop").returncode == 0, 60)
cluster.kill(*cluster.names)
say(len(saves), "saves, with these repeats:", dict(refusals))
say("bases:", [it for it in bucket.objects if "base" in it and "/pages/" not in it])
say("spans:", found := spans())
for text, epoch in exports:
    judge("an export", text, epoch)
if judge_restore("--partitions", "2") < saves[-1][0][0]:
    findings.append("the last saves are missing")
judge_restore("--at", str(found[-1]["first_epoch"]))
too_early = ["--dir", scratch() + "/early", "--at", str(found[0]["first_epoch"] - 1)]
if not lockstep("restore", "--from", TARGET, *too_early, env=bucket.env, check=False).returncode:
    findings.append("an epoch before the first span was restored")
conclude(findings, str(findings[:5]))
