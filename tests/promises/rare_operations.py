"""Sent calls and watches through restores, imports, resizes, upgrades and revocations.

    CASE=reshape python3 tests/promises/rare_operations.py LOCKSTEP [PORT]

Payments go through chains of sent calls (relay.ts), and each hop counts its own runs. So the
answers alone give every row that a cluster must end with, and each payer's tickets at every epoch.
With CONTROL=1 the record lacks one payment, which the judges must notice.
"""

import atexit
import contextlib
import datetime
import http.client
import json
import os
import random
import secrets
import signal
import ssl
import subprocess
import sys
import threading
import time
from collections import Counter

HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.append(HERE + "/../bugs/cases")

import secure_up  # noqa: E402
from common import BINARY, CONTROL, PORT, conclude, lockstep, noise, say, scratch, until  # noqa: E402

PLAYERS = [f"p{number}" for number in range(12)]
START = 1_000_000
FOLDER = scratch()
FINDINGS = []


def expect(holds, text):
    if not holds:
        FINDINGS.append(text)
        say("FINDING:", text[:1500])


class Up(secure_up.Up):
    def __init__(self, name, *flags, port=PORT):
        super().__init__(f"{FOLDER}/{name}", port, *flags)

    def link(self):
        if "LOCKSTEP_CA" not in self.env():
            return http.client.HTTPConnection("127.0.0.1", self.port, timeout=20)
        tls = ssl.create_default_context(cafile=self.env()["LOCKSTEP_CA"])
        return http.client.HTTPSConnection("127.0.0.1", self.port, timeout=20, context=tls)

    def open(self, path, body, token=None):
        link, token = self.link(), token or self.env().get("LOCKSTEP_TOKEN")
        headers = {"authorization": f"Bearer {token}"} if token else {}
        link.request("POST", path, json.dumps(body), headers)
        return link.getresponse()

    def post(self, path, body, token=None):
        try:
            with self.open(path, body, token) as reply:
                return json.loads(reply.read())
        except (OSError, http.client.HTTPException):
            return {"status": "unknown"}

    def spawn(self, *words, token=None, **options):
        env = self.env() | ({"LOCKSTEP_TOKEN": token} if token else {})
        process = subprocess.Popen([BINARY, *words], env=env, text=True, **options)
        atexit.register(process.kill)
        return process

    def deploy(self, module="relay"):
        self.run("deploy", "relay", f"{HERE}/{module}.wasm")

    def stock(self, module="relay"):
        self.deploy(module)
        mutations = [{"key": f"{{{it}}}/coins", "put": str(START)} for it in PLAYERS]
        assert self.post("/v1/update", {"mutations": mutations})["status"] == "committed"

    def grant(self, name, *flags):
        return self.run("token", "create", name, "--role", *flags).stdout.split()[0]

    def resize(self, *flags):
        lockstep("resize", "--dir", self.dir, "--yes", *flags, seconds=180)
        say("resized", *flags)

    def export_with_parcels(self):
        """An export that has sent calls which nothing has looked at yet."""
        done = until(lambda: "/due/!" in (it := self.run("export", "--json")).stdout and it, 30)
        with open(f"{FOLDER}/rows.jsonl", "w") as file:
            file.write(done.stdout)
        say("exported", done.stdout.count("\n"), "lines,", done.stdout.count("/due/!"), "parcels")
        return file.name, json.loads(done.stderr.splitlines()[-1])["epoch"]

    def rows(self):
        answers = (self.post("/v1/read", {"prefixes": [f"{{{it}}}/"]}) for it in PLAYERS)
        return {row["key"]: row["value"] for it in answers for row in it.get("rows", [])}

    def judge(self, what, payments):
        wanted = rows_after(payments)
        until(lambda: time.sleep(0.5) or self.rows() == wanted, 60)
        time.sleep(2)
        odd = sorted(self.rows().items() ^ wanted.items())
        left = self.run("timers", "--limit", "3", "--json").stdout
        expect(not odd, f"{what}: {len(odd)} rows differ: {odd[:8]}; {left}")
        expect("relay" not in left, f"{what}: calls are left: {left}")
        say("judged", what, len(payments), "payments")


def rows_after(payments):
    rows = Counter({f"{{{it}}}/coins": START for it in PLAYERS})
    for _, (payer, payee, coins, hops, ticket, _) in payments:
        rows.update({f"{{{payer}}}/coins": -coins, f"{{{payer}}}/sent/{ticket}": 1})
        rows.update({f"{{{payee}}}/coins": coins})
        rows.update(f"{{{payee}}}/ran/{ticket}/{left}" for left in range(hops + 1))
    return {key: str(value) for key, value in rows.items()}


class Load:
    """Repeats each payment until it has an outcome."""

    def __init__(self, up, tokens=(None,), declares=True, pause=0.1):
        self.up, self.tokens, self.declares, self.pause = up, tokens, declares, pause
        self.payments, self.stopping = [], threading.Event()
        self.threads = [threading.Thread(target=self.pay, daemon=True) for _ in range(3)]
        for thread in self.threads:
            thread.start()

    def pay(self):
        while not self.stopping.wait(self.pause):
            payer, ticket = random.choice(PLAYERS), secrets.token_hex(6)
            args = [payer, random.choice(PLAYERS), random.randint(1, 99), random.randrange(5)]
            args += [ticket, random.choice([0, 0, 0, 300, 4000])]
            request = {"procedure": "relay.pay", "args": [*map(str, args)], "id": ticket}
            if self.declares and random.random() < 0.6:
                own = [f"{{{payer}}}/coins", f"{{{payer}}}/sent/{ticket}"]
                request["writes"] = [*own, "{lockstep/timers/send}"]
            token, answer = random.choice(self.tokens), {}
            while answer.get("status") not in ("committed", "aborted"):
                time.sleep(0.2 if answer else 0)
                answer = self.up.post("/v1/call", request | {"timeout_ms": 5000}, token)
            if answer["status"] == "committed":
                self.payments.append((answer["position"]["epoch"], args))
            elif answer["reason"]["code"] not in ("unknown_procedure", "procedure_disabled"):
                expect(False, f"{request} got {answer}")

    def stop(self):
        self.stopping.set()
        for thread in self.threads:
            thread.join(60)
            assert not thread.is_alive(), "a payment got no outcome"
        return self.payments[CONTROL:]


def through(epoch, payments):
    return [it for it in payments if it[0] <= epoch]


class Watch:
    """The players' rows, by `lockstep watch` or by a sequencer's events."""

    def __init__(self, up, by_command, token=None):
        self.updates, self.name = [], "the command" if by_command else "HTTP"
        self.prefixes, self.up, self.token = [f"{{{it}}}/" for it in PLAYERS], up, token
        if by_command:
            words = ["watch", "--json", *self.prefixes]
            self.process = up.spawn(*words, token=token, stdout=subprocess.PIPE)
        lines = self.process.stdout if by_command else self.events()
        threading.Thread(
            target=lambda: [self.updates.append(json.loads(it)) for it in lines], daemon=True
        ).start()

    def events(self):
        while True:
            with contextlib.suppress(OSError, http.client.HTTPException):
                for line in self.up.open("/v1/watch", {"prefixes": self.prefixes}, self.token):
                    if line.startswith(b"data:") and line.endswith(b"\n"):
                        yield line[5:]
            time.sleep(0.3)

    def views(self):
        views = {}
        for update in list(self.updates):
            if "epoch" in update and not update["stale"]:
                view = {} if update["fresh"] else dict(views[update["prefix"]])
                view |= {row["key"]: row["value"] for row in update["rows"]}
                view = {key: it for key, it in view.items() if key not in update["deleted"]}
                views[update["prefix"]] = view
                yield update, view

    def last_rows(self):
        views = {update["prefix"]: view for update, view in self.views()}
        return {key: value for view in views.values() for key, value in view.items()}

    def judge(self, payments, is_whole=True):
        """Each view has the tickets of its epoch, and the coins that its other rows explain."""
        coins, epochs, wrong = {args[4]: args[2] for _, args in payments}, {}, []
        for update, view in self.views():
            prefix, epoch = update["prefix"], update["epoch"]
            parts = [key.split("/") for key in view]
            sent = {it[2] for it in parts if it[1] == "sent"}
            due = {it[4] for _, it in through(epoch, payments) if f"{{{it[0]}}}/" == prefix}
            got = sum(coins.get(it[2], 0) for it in parts if it[1] == "ran" and it[3] == "0")
            balance = str(START + got - sum(coins[it] for it in due))
            if sent != due or view[prefix + "coins"] != balance or epoch < epochs.get(prefix, 0):
                wrong.append((sent ^ due, balance, epochs.get(prefix), update))
            epochs[prefix] = epoch
        expect(not wrong, f"{len(wrong)} views by {self.name} are wrong: {wrong[:1]}")
        if is_whole:
            self.judge_end(payments)
        copies = sum(it.get("fresh", False) for it in self.updates)
        say("judged", len(self.updates), "updates by", self.name, "with", copies, "copies")

    def judge_end(self, payments):
        caught_up = until(lambda: self.last_rows() == rows_after(payments), 30)
        expect(caught_up, f"the watch by {self.name} stands at {self.updates[-2:]}")


def restore(name, *flags, port=PORT + 200):
    done = lockstep(
        "restore", "--from", f"{FOLDER}/backup", "--dir", f"{FOLDER}/{name}", "--json", *flags
    )
    return Up(name, port=port), json.loads(done.stdout)["epoch"]


def judge_restores(payments, *choices):
    lockstep("backup", "--check", f"{FOLDER}/backup")
    for number, flags in enumerate(choices):
        copy, epoch = restore(f"restored{number}", *flags)
        copy.deploy()
        copy.run("enable", "relay.hop", check=False)
        copy.judge(f"a restore with {flags}", through(epoch, payments))
        expect("--at" in flags or through(epoch, payments) == payments, "its end is missing")
        copy.stop()


def now():
    return datetime.datetime.now(datetime.UTC).isoformat()


def reshape():
    """Resizes, a disabled and a removed procedure, with a backup, watches and three tokens."""
    up = Up("c", "--partitions", "2", "--lanes", "1", "--secure")
    up.stock()
    blind = up.grant("blind", "application", "--allow", "relay.pay")
    reader = up.grant("reader", "application", "--allow", "relay.pay", "--read")
    up.run("backup", "--to", f"{FOLDER}/backup")
    watches = [Watch(up, it, reader) for it in (True, False)]
    load, times = Load(up, (None, blind, reader)), []
    for flags in (["--partitions", "3"], ["--lanes", "2"], ["--partitions", "1", "--lanes", "1"]):
        up.run("disable", "relay.hop")
        time.sleep(1)
        times.append(now())
        up.run("enable", "relay.hop")
        up.resize(*flags)
    up.run("deploy", "relay", f"{HERE}/script.wasm")
    time.sleep(2)
    up.run("rollback", "relay")
    time.sleep(2)
    payments = load.stop()
    up.run("token", "revoke", "blind")
    up.run("backup", "--stop")
    up.judge("the cluster", payments)
    for watch in watches:
        watch.judge(payments)
    up.stop()
    judge_restores(payments, ["--partitions", "2"], *(["--at", it] for it in times[1:]))


def imports():
    """A secure cluster's export goes into an open one, in many tries, and over its own source."""
    up = Up("c", "--partitions", "2", "--lanes", "1", "--secure")
    up.stock()
    load = Load(up, (None, up.grant("blind", "application", "--allow", "relay.pay")))
    time.sleep(3)
    up.run("disable", "relay.hop")
    time.sleep(1)
    up.run("enable", "relay.hop")
    file, epoch = up.export_with_parcels()
    time.sleep(1)
    payments = load.stop()
    up.judge("the source", payments)
    for player in PLAYERS:
        up.run("delete", "--prefix", f"{{{player}}}/")
    up.run("import", file)
    up.judge("an import into the source", through(epoch, payments))
    up.stop()

    copy, tries = Up("copy", "--partitions", "1"), 0
    while True:
        process, tries = copy.spawn("import", file, stderr=subprocess.DEVNULL), tries + 1
        time.sleep(0.02 * tries)
        process.kill()
        if process.wait() == 0:
            break
    say("the import took", tries, "tries")
    time.sleep(1)
    for _ in range(2):
        copy.run("import", file, "--restart")
        time.sleep(1)
    copy.deploy()
    copy.judge("imports that came before the module", through(epoch, payments))
    copy.run("import", file)
    copy.judge("a finished import that is run again", through(epoch, payments))


def interrupted_import():
    """The calls that an import has released run while it is killed and resumed, beside a resize."""
    up = Up("c")
    up.stock()
    up.run("disable", "relay.hop")
    loads = [Load(up, pause=0) for _ in range(2)]
    until(lambda: sum(len(it.payments) for it in loads) > 2500, 40)
    file, epoch = up.export_with_parcels()
    payments = through(epoch, [payment for it in loads for payment in it.stop()])
    up.stop()
    copy, codes = Up("copy", "--partitions", "2", "--lanes", "1"), []
    copy.deploy()
    while 0 not in codes:
        process = copy.spawn("import", file, stderr=subprocess.DEVNULL)
        time.sleep(random.uniform(0.01, 0.03) * (1 + len(codes)))
        process.kill()
        codes.append(process.wait())
        if len(codes) == 8:
            copy.resize("--partitions", "1")
    say("the import took", len(codes), "tries")
    copy.judge("an interrupted import", payments)


def old_cluster(name, *flags, port=PORT):
    secure_up.BINARY = os.path.dirname(BINARY) + "/lockstep-format-18"
    Up(name, *flags, port=port).stop()
    secure_up.BINARY = BINARY
    return Up(name, port=port)


def upgrade():
    """Format 18's timers and backup go on, and the new calls are refused until the upgrade."""
    up = old_cluster("c", "--partitions", "2", "--lanes", "1", "--secure")
    up.stock("relay_by_timers")
    blind = up.grant("blind", "application", "--allow", "relay.pay")
    up.run("backup", "--to", f"{FOLDER}/backup")
    load = Load(up, (None, blind), declares=False)
    time.sleep(3)
    early = up.run("deploy", "relay", f"{HERE}/relay.wasm", check=False)
    say("an early deploy:", early.returncode, early.stdout, early.stderr)
    expect(early.returncode, "format 18 took a module that sends")
    watch = Watch(up, True)
    up.run("disable", "relay.hop")
    time.sleep(2)
    before = now()
    say("an early watch:", watch.process.poll(), watch.updates[:1])
    up.run("enable", "relay.hop")
    up.run("upgrade", "finalise")
    watches = [Watch(up, False)] + [watch] * (watch.process.poll() is None)
    time.sleep(2)
    up.deploy()
    time.sleep(2)
    up.resize("--partitions", "3")
    payments = load.stop()
    up.run("backup", "--stop")
    up.judge("the upgraded cluster", payments)
    for watch in watches:
        watch.judge(payments)
    up.stop()
    judge_restores(payments, ["--partitions", "1"], ["--at", before])


def early_import():
    """An export with sent calls goes into a cluster that has not been finalised."""
    up = Up("c")
    up.stock()
    load = Load(up)
    time.sleep(3)
    file, epoch = up.export_with_parcels()
    with open(file) as lines:
        kept = [it for it in lines if "receipt" not in it]
    with open(file, "w") as lines:
        lines.writelines(kept)
    payments = load.stop()
    up.stop()
    copy = old_cluster("old")
    copy.deploy("relay_by_timers")
    done = copy.run("import", file, check=False)
    say("the import:", done.returncode, done.stdout, done.stderr)
    time.sleep(5)
    say(copy.run("timers", check=False).stdout)
    copy.run("upgrade", "finalise")
    copy.run("import", file)
    copy.judge("an import before the upgrade", through(epoch, payments))


def watched_restore():
    """Watches outlive their cluster, which is restored to an earlier time at the same address."""
    up = Up("c", "--partitions", "2", "--lanes", "1")
    up.stock()
    up.run("backup", "--to", f"{FOLDER}/backup")
    watches, load = [Watch(up, it) for it in (True, False)], Load(up)
    time.sleep(2)
    moment = now()
    time.sleep(4)
    payments = load.stop()
    up.run("backup", "--stop")
    up.judge("the cluster", payments)
    for watch in watches:
        watch.judge(payments)
    up.stop()
    copy, epoch = restore("restored", "--at", moment, "--partitions", "1", port=PORT)
    copy.judge("the restore", through(epoch, payments))
    say("the command:", watches[0].process.poll(), watches[0].updates[-1])
    for watch in watches:
        watch.judge_end(through(epoch, payments))


def rights():
    """Tokens that may not read, a revocation, a large cold tag, churn and stalled readers."""
    up = Up("c", "--partitions", "2", "--lanes", "1", "--secure", "--memory-mb", "512")
    up.stock()
    with open(f"{FOLDER}/big.csv", "w") as file:
        sizes = {"big": 16_000, "huge": 17_000}
        file.write("key,value\n")
        file.writelines(f"{{{t}}}/{n:05},{noise(300)}\n" for t in sizes for n in range(sizes[t]))
    up.run("import", file.name)
    up.stop()
    up = Up("c")
    blind = up.grant("blind", "application", "--allow", "relay.pay")
    hoarder, reader, doomed = (up.grant(it, "read-only") for it in ("hoard", "reader", "doomed"))
    for port in range(PORT, PORT + 20):
        door = Up.__new__(Up)
        door.dir, door.port, door.token = up.dir, port, None
        with contextlib.suppress(OSError, http.client.HTTPException):
            status = door.open("/v1/watch", {"prefixes": ["{p0}/"]}, blind).status
            expect(status == 403, f"a token that may not read got {status} at port {port}")
    for tag, wanted in (("big", 16_000), ("huge", "too_large")):
        with up.open("/v1/watch", {"prefixes": [f"{{{tag}}}/"]}, reader) as lines:
            first = json.loads(next(it for it in lines if it.startswith(b"data:"))[5:])
        got = first["ended"]["code"] if first.get("ended") else len(first["rows"])
        expect(got == wanted, f"the cold tag {tag} gave {got}")
    watches = [Watch(up, it, token) for token in (reader, doomed) for it in (True, False)]
    load, everyone = Load(up, (blind,)), watches[0].prefixes
    stalled = [
        up.open("/v1/watch", {"prefixes": ["{big}/", *everyone]}, hoarder) for _ in range(60)
    ]
    say("stalled readers:", Counter(it.status for it in stalled))
    os.kill(watches[0].process.pid, signal.SIGSTOP)
    for _ in range(200):
        up.open("/v1/watch", {"prefixes": random.sample(everyone, 6)}, reader).close()
    os.kill(watches[0].process.pid, signal.SIGCONT)
    up.run("token", "revoke", "doomed")
    last = up.post("/v1/read", {"keys": ["{p0}/coins"]})["position"]["epoch"]
    time.sleep(5)
    payments = load.stop()
    up.judge("the cluster", payments)
    for watch in watches:
        watch.judge(payments, is_whole=watch.token == reader)
        late = [it for it in watch.updates if it.get("epoch", 0) > last]
        expect(watch.token == reader or not late, f"a revoked token saw {late[:1]}")
    expect(watches[2].process.poll() is not None, "a revoked token's command goes on")


def cold():
    """Copies that are larger than the whole cache must come, and hold up no small ones."""
    up = Up("c", "--cache-mb", os.environ.get("CACHE_MB", "4"))
    up.stock()
    tags = [f"{{big{number}}}/" for number in range(4)]
    with open(f"{FOLDER}/big.csv", "w") as file:
        file.write("key,value\n")
        file.writelines(f"{tag}{n:05},{noise(400)}\n" for tag in tags for n in range(15_000))
    up.run("import", file.name)
    up.stop()
    up = Up("c")
    load, copies = Load(up), {}

    def read():
        for line in up.open("/v1/watch", {"prefixes": [*tags, "{p0}/"]}):
            if line.startswith(b"data:") and (update := json.loads(line[5:])).get("fresh"):
                copies[update["prefix"]] = len(update["rows"])
                say("a copy of", update["prefix"], len(update["rows"]))
            elif b"ended" in line or line.startswith(b"event"):
                say(line)

    threading.Thread(target=read, daemon=True).start()
    watch = Watch(up, True)
    until(lambda: len(copies) > len(tags), 40)
    expect([copies.get(it) for it in tags] == [15_000] * len(tags), f"after 40 s: {copies}")
    answer = up.post("/v1/read", {"prefixes": tags[:1]})
    say("a read of one:", answer["status"], len(answer.get("rows", [])))
    payments = load.stop()
    up.judge("the cluster", payments)
    watch.judge(payments)


CASES = [reshape, imports, interrupted_import, upgrade, early_import, watched_restore, rights, cold]
next(it for it in CASES if it.__name__ == os.environ.get("CASE", "reshape"))()
conclude(FINDINGS, f"{len(FINDINGS)} findings")
