"""Two tokens order from one book, and a third reads it, while the cluster changes its shape.

Each order pays the maker of the one before, so the calls form cohorts. The cluster begins under
the previous release, is upgraded and packed, grows, changes its lanes and shrinks, while partitions
and sequencers are paused. A replay of the orders by position must give every result and every read.
At the end, the reader's token is revoked beside a paused replica, and must then read nothing.
"""

import bisect
import http.client
import itertools
import json
import os
import random
import re
import secrets
import signal
import ssl
import subprocess
import threading
import time
import tomllib
from collections import Counter, namedtuple

from common import PORT, SRC, conclude, old, say, scratch, until
from secure_up import Up

Call = namedtuple("Call", "body node sent answered answer position")
MAKERS = [f"{{maker{number}}}/coins" for number in range(12)]
folder = scratch() + "/c"
flags = ["--partitions", "3", "--lanes", "1", "--secure", "--memory-mb", "768"]
first = subprocess.Popen(
    [old("fcd08019"), "up", "--dir", folder, "--port", str(PORT), *flags], stdout=subprocess.PIPE
)
assert any(b"ready at" in line for line in first.stdout)
first.terminate()
first.communicate()
up = Up(folder, PORT)
tls, links = ssl.create_default_context(cafile=f"{folder}/certs/ca.pem"), threading.local()
tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
orders, reads, tally, is_over, ports = [], [], Counter(), threading.Event(), {}


def find_nodes():
    global ports
    with open(f"{folder}/cluster.toml", "rb") as file:
        ports = {it["name"]: int(it["api"].split(":")[1]) for it in tomllib.load(file)["node"]}


def send(method, path, body, token, role="seq"):
    node, port = random.choice([it for it in ports.items() if it[0].startswith(role)])
    link = vars(links).pop(port, None)
    link = link or http.client.HTTPSConnection("127.0.0.1", port, timeout=6, context=tls)
    data, sent = json.dumps(body) if isinstance(body, dict) else body, time.monotonic()
    try:
        link.request(method, path, data, {"authorization": f"Bearer {token}"})
        answer = json.loads(link.getresponse().read())
        vars(links)[port] = link
    except (OSError, http.client.HTTPException):
        answer = {"status": "unreachable"}
    tally[answer.get("reason", {}).get("code", answer.get("status"))] += 1
    at = answer.get("position", {})
    return Call(body, node, sent, time.monotonic(), answer, (at.get("epoch"), at.get("index")))


def order(token):
    while not is_over.is_set():
        steps = ["add", "*{book}/last", "1", "put", "{book}/last", random.choice(MAKERS)]
        body = {"args": [*steps, "add", "{book}/serial", "1"], "discover": True}
        body |= {"procedure": "book.run", "id": secrets.token_hex(16), "timeout_ms": 1500}
        sent = time.monotonic()
        while (done := send("POST", "/v1/call", body, token)).position[0] is None:
            time.sleep(0.05)
        orders.append(done._replace(sent=sent))


def browse(token, role):
    while not is_over.wait(0.01):
        keys = random.sample(MAKERS, 1 if role == "rep" else 4)
        body = random.choice([{"keys": keys}, {"keys": ["{book}/last", "{book}/serial"]}])
        if role == "rep" or random.random() < 0.5:
            body["max_age_ms"] = random.choice([50, 300, 2000])
        done = send("POST", "/v1/read", {**body, "timeout_ms": 1000}, token, role)
        reads.extend([done] * (done.answer["status"] == "committed"))


def faults_of(orders, reads):
    state = {"{book}/last": MAKERS[0]}
    for it in sorted(orders + reads, key=lambda it: it.position):
        if "args" in it.body:
            counted = [state["{book}/last"], "{book}/serial"]
            state |= {key: str(int(state.get(key, 0)) + 1) for key in counted}
            state["{book}/last"] = it.body["args"][5]
            due = "BUILD00000;" + "".join(f"{len(state[key])}:{state[key]};" for key in counted)
            found = it.answer.get("result")
        else:
            due = {key: state[key] for key in it.body["keys"] if key in state}
            found = {row["key"]: row["value"] for row in it.answer.get("rows", [])}
        if found != due:
            yield f"{it}, and not {due}"
    strict = orders + [it for it in reads if "max_age_ms" not in it.body]
    strict.sort(key=lambda it: it.answered)
    for calls, earlier in [(strict, strict), (reads, sorted(orders, key=lambda it: it.answered))]:
        times = [it.answered for it in earlier]
        newest = [(0, 0), *itertools.accumulate((it.position for it in earlier), max)]
        for it in calls:
            due = newest[bisect.bisect_left(times, it.sent - it.answer.get("age_ms", 0) / 1000)]
            if it.position <= due:
                yield f"stale: {it} is not after {due}"


def signal_nodes(pattern, number):
    command = ["ps", "-ww", "-o", "pid=,args=", "--ppid", str(up.process.pid)]
    for line in subprocess.run(command, capture_output=True, text=True).stdout.splitlines():
        if re.search(f"--name {pattern}", line):
            os.kill(int(line.split()[0]), number)


def pause(pattern, seconds):
    signal_nodes(pattern, signal.SIGSTOP)
    time.sleep(seconds)
    signal_nodes(pattern, signal.SIGCONT)


def beside_pauses(*words):
    """Runs a command, if one is given, while whole partitions and single sequencers are paused."""
    began, count, ended = time.time(), len(orders), []
    run = lambda: ended.append(up.run(*words, check=False, seconds=150) if words else time.sleep(8))  # noqa: E731
    command = threading.Thread(target=run)
    command.start()
    while command.is_alive():
        name = random.choice(list(ports))
        pause(name[:-1] if name.startswith("rep") else name, random.uniform(0.2, 1.5))
        command.join(1.5)
        find_nodes()
    assert not words or ended[0].returncode == 0, ended
    say(*words, f"{(len(orders) - count) / (time.time() - began):.0f} orders a second")


def calm():
    count = len(orders)
    time.sleep(3)
    say(f"calm: {(len(orders) - count) / 3:.0f} orders a second")


find_nodes()
root = up.env()["LOCKSTEP_TOKEN"]
with open(f"{SRC}/tests/promises/script.wasm", "rb") as file:
    assert send("PUT", "/v1/modules/book", file.read(), root).answer["status"] == "committed"
assert send("PUT", "/v1/keys/{book}/last", MAKERS[0], root).answer["status"] == "committed"
grants = [{"name": it, "role": "application", "procedures": ["book.run"]} for it in "ab"]
grants.append({"name": "reader", "role": "read-only"})
*traders, reader = (send("POST", "/v1/tokens", it, root).answer["secret"] for it in grants)
threads = [threading.Thread(target=order, args=(it,), daemon=True) for it in traders * 12]
threads += [
    threading.Thread(target=browse, args=(reader, it), daemon=True) for it in ["seq", "rep"] * 4
]
for thread in threads:
    thread.start()
calm()
up.run("upgrade", "finalise")
beside_pauses()
calm()
up.stop()
up = Up(folder, PORT, "--packed")
for shape in [(5, 1), (5, 3), (2, 3), (3, 2)]:
    beside_pauses(
        "resize", "--dir", folder, "--partitions", str(shape[0]), "--lanes", str(shape[1])
    )
    calm()
threading.Thread(target=pause, args=("rep-.-1", 5.5)).start()
up.run("token", "revoke", "reader")
revoked = time.monotonic()
time.sleep(4)
is_over.set()
assert until(lambda: not any(it.is_alive() for it in threads), 60), "an order has no outcome"
say(f"{len(orders)} orders, {len(reads)} reads, {dict(tally)}")
assert any(faults_of(orders[1:], reads)), "the control failed"
faults = [*faults_of(orders, reads), *(f"revoked: {it}" for it in reads if it.sent > revoked)]
up.run("verify")
conclude(faults, f"{len(faults)} faults {faults[:3]}")
