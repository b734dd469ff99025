"""Checks of the rows of promises.md that need no random faults: `python3 directed.py LOCKSTEP PORT [GROUP...]`.

Each line of output is a row, `held`, `BROKEN` or `unsure`, and what was tried. It exits with 1 if any row is broken.
"""
import os, sys
HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, f"{os.path.dirname(HERE)}/bugs")
from stalls import *
from disk_mishaps import coins, pay_times
from script_module import SCRIPT_MODULE, arguments
from pathlib import Path
from urllib.parse import quote
import base64, contextlib, copy, random, re, socket, traceback

SCRIPT = open(f"{HERE}/script.wasm", "rb").read()
build = lambda n: SCRIPT.replace("BUILD00000".encode("utf-16le"), f"BUILD{n:05}".encode("utf-16le"))
broken = []


def expect(row, what, got, *wanted):
    held = got in wanted
    print(row, "held  " if held else "BROKEN", what, "" if held else f": got {str(got)[:400]}, wanted {str(wanted)[:200]}", flush=True)
    broken.extend([row] * (not held))


class Shop(Tuned):
    rebalances = True

    def __init__(self, settings={}, **shape):
        super().__init__(dict(settings), **shape)
        assert word(self.until("PUT", "/v1/modules/script", SCRIPT)) == "committed"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for name, process in self.processes.items():
            if process.poll() is not None:
                expect("S10", f"{name} still runs", open(f"{self.dir}/{name}.log").read()[-400:], None)
        atexit.unregister(self.close)
        self.close()

    def until(self, *request, seconds=20, **more):
        """Repeats what was refused for the moment, as a patient caller would."""
        end = time.time() + seconds
        while True:
            answer = self.send(*request, **more)
            if not (answer.get("status") == "refused" and answer["reason"]["retryable"] or answer.get("status") == "unreachable") or time.time() > end:
                return answer
            time.sleep(0.2)

    def read(self, **body):
        return self.until("POST", "/v1/read", body)

    def value(self, key, **more):
        answer = self.until("POST", "/v1/read", {"keys": [key]}, **more)
        return answer.get("rows", [{}])[0].get("value") if word(answer) == "committed" else word(answer)

    def update(self, *mutations, **body):
        return self.until("POST", "/v1/update", {"mutations": list(mutations), **body})

    def call(self, *steps, **body):
        return self.until("POST", "/v1/call", {"procedure": "script.run", "args": [str(a) for step in steps for a in step], **body})

    def signal(self, number, *names):
        for name in names:
            self.processes[name].send_signal(number)

    def status(self, name):
        return self.send("GET", "/v1/status", node=name, patience=1)

    def run(self, *arguments):
        secure = {"LOCKSTEP_CA": f"{self.dir}/certs/ca.pem", "LOCKSTEP_TOKEN": self.token} if self.tls else {}
        endpoints = ",".join(f"127.0.0.1:{self.ports[name]}" for name in self.sequencers)
        return subprocess.run([BINARY, *arguments], env={"LOCKSTEP_ENDPOINT": endpoints, **secure}, capture_output=True, text=True, timeout=150)

    def code(self, path, node, **headers):
        link = http.client.HTTPConnection("127.0.0.1", self.ports[node], timeout=3)
        link.request("PUT" if "keys" in path else "GET", path, "1" if "keys" in path else None, headers)
        return link.getresponse().status


class FaultyShop(Shop, Faulty):
    pass


def conform_commands():
    return [line.split() for line in os.environ.get("CONFORM", "").split(";") if line]


class Caller:
    """One of the clients, through its `conform` program."""

    def __init__(self, command, endpoint):
        self.name = command[-1]
        self.process = subprocess.Popen([*command, endpoint], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert (line := self.process.stdout.readline().strip()) == "{}", line

    def add(self, key, timeout_ms, **more):
        print(json.dumps([{"op": "update", "mutations": [["add", key, 1]], "timeout_ms": timeout_ms, **more}]), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())[0]["status"]

    def close(self):
        self.process.stdin.close(), self.process.wait()


def limits():
    with Shop({"memory_mb": 512}, partitions=4, lanes=2) as c:
        put = lambda key, value="1": {"key": key, "put": value}
        ok, invalid, large = "committed", "refused:invalid", "aborted:too_large"
        for over, want in ((0, ok), (1, invalid)):
            expect("A30", f"a key of 1024+{over}", word(c.update(put("k" * (1024 + over)))), want)
            expect("A30", f"a value of 256 KiB+{over}", word(c.update(put("v", "x" * (262144 + over)))), want)
            expect("A30", f"an id of 256+{over}", word(c.update(put("v"), id="i" * (256 + over))), want)
            expect("A30", f"4096+{over} keys", word(c.update(*[put(f"w{n}") for n in range(4096 + over)], id=f"wide{over}")), want)
            expect("A30", f"4096+{over} keys without an id", word(c.update(*[put(f"w{n}") for n in range(4096 + over)])), want)
            expect("A30", f"4096+{over} deposits", word(c.update(*[{"key": f"w{n}", "deposit": 1} for n in range(4096 + over)])), want)
            expect("A30", f"4096+{over} prefixes", word(c.read(prefixes=["{w%d}" % n for n in range(4096 + over)])), want)
            expect("A30", f"16384+{over} arguments", word(c.until("POST", "/v1/call", {"procedure": "script.run", "args": ["fail"] * (16384 + over), "reads": ["v"]})),
                   "aborted:rejected" if want == ok else want)
            expect("A30", f"65536+{over} entries", word(c.read(keys=["v"] * (65536 + over))), want)
        for key in ("", {"base64": base64.b64encode(b"\xfflockstep/tokens").decode()}):
            expect("A30", f"the key {key}", (word(c.update(put(key))), word(c.read(keys=[key])), word(c.call(("get", "v", ""), deposits=[key]))), (invalid,) * 3)
        expect("A30", "a prefix without a tag", word(c.read(prefixes=["{a"])), invalid)
        for more in ({}, {"saved_only": True, "id": "{big0}1", "id_is_random": True}):
            for spread in (1, 31):
                rows = [put("{big%d}/%d" % (n % spread, n), chr(97 + n % 26) * 262144) for n in range(31)]
                more = {**more, "id": more["id"] + str(spread)} if more else more
                expect("A31", f"an update of 7.75 MiB on {spread} tags {more}", word(c.update(*rows, **more)), ok, "saved")
                expect("A31", "and a read of it", [row["value"] for row in c.read(keys=[r["key"] for r in rows]).get("rows", [])] == [r["put"] for r in sorted(rows, key=lambda r: r["key"])], True)
        c.update(put("{big0}/31", "z" * 262144), put("{big0}/32", "z" * 262144))
        expect("A30", "a read of over 8 MiB", word(c.read(prefixes=["{big0}"])), large)
        for part in range(4):
            c.update(*[put("{many}/%05d" % (4096 * part + n)) for n in range(4096)])
        expect("A30", "a read of 16384 rows", len(c.read(prefixes=["{many}"]).get("rows", [])), 16384)
        expect("F2", "a call on another partition's 16384 rows", word(c.call(("push", "{many}/", "1"), ("put", "n1", "1"), write_prefixes=["{many}/"], writes=["n1", "n2", "n3", "n4"])), ok)
        expect("A30", "a read of 16385 rows", word(c.read(prefixes=["{many}"])), large)
        for over, want in ((0, ok), (1, large)):
            c.update(put("{r}", "x" * (65536 - 3 + over)), put("{s}", "x" * (65536 - 11 + over)))
            expect("A26", f"a read with an id of 64 KiB+{over}", (word(c.read(keys=["{r}"], id=f"r{over}")), word(c.read(keys=["{r}"]))), (want, ok))
            expect("A26", f"a writing call's result of 64 KiB+{over}", word(c.call(("whole", "{s}", ""), writes=["{s}"])), want)
            expect("A26", f"a discovering call's result of 64 KiB+{over}", word(c.call(("whole", "{s}", ""))), want)
        expect("A30", "a result of 3.75 MiB", len(c.call(*[("whole", "{big0}/1", "")] * 15, reads=["{big0}/1"]).get("result", "")), 15 * 262144 + 11)
        expect("A30", "a result of over 4 MiB", word(c.call(*[("whole", "{big0}/1", "")] * 16, reads=["{big0}/1"])), large)
        for raw in (b"a/b//c/", b"\x00\xff\x80%+ ?#", b"..", b"a/../b", b"/", b"%2F"):
            path, coded = quote(raw, safe=""), {"base64": base64.b64encode(raw).decode()}
            c.send("PUT", f"/v1/keys/{path}", path.encode())
            first = c.update(put("v"), id=coded)
            expect("A33", f"the key and id {raw}", (c.value(coded), c.send("GET", f"/v1/keys/{path}").get("value"), c.send("GET", f"/v1/requests/{path}").get("found")), (path, path, first))
        calls = [dict(args=["get", "{a}b", ""], reads=["{a}b"]), dict(args=["get", "{a}", "b"], reads=["{a}b"]), dict(args=["get", "{a}b", ""], writes=["{a}b"]),
                 dict(args=["get", "{a}b", ""], deposits=["{a}b"]), dict(args=["get", "{a}b", ""], read_prefixes=["{a}b"]), dict(args=["get", "{a}b", ""], write_prefixes=["{a}b"]),
                 dict(args=["get", "{a}b", ""]), dict(args=["get", "{a}b", "", ""], reads=["{a}b"]), dict(args=["get", "{a}b", ""], reads=["{a}b"], procedure="script.fresh")]
        requests = [("/v1/call", {"procedure": "script.run", **call}) for call in calls] + [("/v1/read", {kind: ["{a}b"]}) for kind in ("keys", "prefixes")]
        requests += [("/v1/update", {"mutations": [{"key": "{a}b", **m}]}) for m in ({"add": 1}, {"add": 2}, {"deposit": 1}, {"put": "1"}, {"put": ""}, {"delete": True})]
        requests += [("/v1/update", {"checks": [{"key": "{a}b", **m}]}) for m in ({"exists": True}, {"exists": False}, {"equals": ""}, {"at_least": 1}, {"at_most": 1})]
        # Six of the calls differ only in their declarations, which do not count under a chosen id.
        confused = []
        for n, (path, body) in enumerate(requests):
            first = c.until("POST", path, {**body, "id": f"same{n}"})
            for m, (other_path, other) in enumerate(requests):
                got = c.until("POST", other_path, {**other, "id": f"same{n}"}, node=random.choice(c.sequencers))
                confused += [(body, other, word(got))] * (got != first if m == n or {m, n} <= {0, 2, 3, 4, 5, 6} else word(got) != "refused:id_reused")
        expect("A27", f"{len(requests) ** 2} pairs of like requests under one id", confused, [])
        expect("A36", "an endless loop", word(c.call(("burn", 10**12, ""), writes=["v"])), "aborted:out_of_fuel")
        expect("F2", "a long loop, saved only", word(c.call(("burn", 500000, ""), ("add", "loop", 1), writes=["loop"], saved_only=True)), ok, "saved")
        expect("F2", "a long loop, discovering", (word(c.call(("burn", 500000, ""), ("add", "loop", 1))), c.value("loop")), (ok, "2"))
        expect("S13", "foreign pages", [c.code("/v1/keys/page", "seq-0-0", **h) for h in ({"Origin": "http://evil.example"}, {"Origin": "null"}, {"Sec-Fetch-Site": "cross-site"}, {"Host": "evil.example"})] + [c.value("page")], [403] * 4 + [None])
        expect("F7", "every node's peak is within 512 MiB", [n for n in c.names if c.memory_mib(n, "VmHWM") > 512], [])
        expect("O14", "verify", c.run("verify").returncode, 0)


def discovery():
    with Shop(partitions=4, lanes=2) as c:
        for count in (60, 500, 1000):
            c.update(*[{"key": f"d{count}-{n}", "put": 1} for n in range(count)])
            for op, operand in (("add", 1), ("dep", 1), ("need", 1)):
                began, answer = time.time(), c.send("POST", "/v1/call", {"procedure": "script.run", "timeout_ms": 20000, "args": [a for n in range(count) for a in (op, f"d{count}-{n}", operand)]})
                expect("A8", f"{op} on {count} keys to discover, {time.time() - began:.1f} s", word(answer) if time.time() - began < 19 else "committed", "committed")
        for count, size in ((30, 5000), (30, 200000), (300, 5000)):
            for n in range(count):
                c.update({"key": f"l{n}", "put": "x" * size})
            began, answer = time.time(), c.send("POST", "/v1/call", {"procedure": "script.run", "timeout_ms": 20000, "args": [a for n in range(count) for a in ("get", f"l{n}", "")]})
            expect("A8", f"{count} values of {size} bytes to discover, {time.time() - began:.1f} s", word(answer), "committed")


def catalog():
    with Shop(partitions=2, lanes=2) as c:
        change = lambda path, body=None: c.until("PUT" if body else "POST", path, body, node=random.choice(c.sequencers))
        history = []
        for version in range(1, 401):
            kind = "deploy" if version < 4 else random.choice(["deploy", "deploy", "rollback", "to", "disable", "enable"])
            request = {"deploy": (f"/v1/modules/m?version={version}", build(version)), "rollback": (f"/v1/modules/m/rollback?version={version}",),
                       "to": (f"/v1/modules/m/rollback?version={version}&to={version - 2}",)}.get(kind, (f"/v1/procedures/m.run/{kind}?version={version}",))
            answer = change(*request)
            history.append((request, answer))
            if word(answer) != "committed":
                request = (f"/v1/modules/m?version={version}", build(version))
                history.append((request, change(*request)))
            for request, first in history[-2:]:
                again = change(*request)
                if (word(again), word(first) == "committed" and again.get("position")) != (word(first), word(first) == "committed" and first["position"]) and (again["status"], first["status"]) != ("aborted",) * 2:
                    expect("A9", f"a prompt repeat of {request[0]}", again, first)
        wrong = [(request[0], word(first), word(again)) for request, first in history for again in [change(*request)]
                 if again["status"] != first["status"] or first["status"] == "committed" and again["position"] != first["position"]]
        expect("A9", f"late repeats of {len(history)} changes ({len(wrong)} differ)", wrong[:2] + wrong[-2:], [])
        c.kill(*c.replicas[3:])
        time.sleep(1)
        deployed = change("/v1/modules/script?version=2", build(2))
        expect("A12", "a deploy while a partition is down", word(deployed), "committed")
        c.start(*c.replicas[3:])
        expect("A12", "the partition then runs it", c.call(("get", "{%s}" % tag_on(1, 2), "")).get("result"), "BUILD00002;-;")


def lifetime():
    with Shop({"request_ttl_s": 30}, partitions=2, lanes=2) as c:
        sent, end, heard = [], time.time() + 80, [[] for _ in range(200)]
        def disturb():
            while time.time() < end:
                for leader in [name for name in c.sequencers if c.status(name).get("epoch_leader")][:1]:
                    if random.random() < 0.5:
                        c.signal(signal.SIGSTOP, leader), time.sleep(random.choice([0.2, 1.5, 4])), c.signal(signal.SIGCONT, leader)
                    else:
                        c.kill(leader), c.start(leader), c.ready(leader)
        (thread := threading.Thread(target=disturb)).start()
        def caller(n):
            """Odd callers have dated ids. Every other one of those sends its first copy as the window ends."""
            body = {"id": dated()(f"life{n}") if n % 2 else f"life{n}", "mutations": [{"key": f"count{n}", "add": 1}], "timeout_ms": 60000}
            began = time.time()
            for due in (0, 15, 28, 29, 29.7, 30.3, 33, 40)[4 * (n % 4 == 3):]:  # each copy has a thread, so that it can wait at a paused sequencer
                time.sleep(max(0, began + due - time.time()))
                sent.append(threading.Thread(target=lambda: heard[n].append(c.send("POST", "/v1/update", body, node=random.choice(c.sequencers)))))
                sent[-1].start()
        def dated():
            while True:
                with contextlib.suppress(OSError, http.client.HTTPException):
                    if c.status(c.sequencers[0]).get("serving"):
                        return c.dated_ids()
                time.sleep(0.1)
        callers = [threading.Timer(n / 5, caller, [n]) for n in range(200)]
        [t.start() for t in callers], [t.join() for t in callers], thread.join(), [t.join() for t in sent]
        counts = {row["key"]: row["value"] for row in c.read(keys=[f"count{n}" for n in range(200)])["rows"]}
        def is_true(n):
            words, count = set(map(word, heard[n])), counts.get(f"count{n}", "0")
            positions = {str(answer["position"]) for answer in heard[n] if answer["status"] == "committed"}
            may_miss = n % 4 == 3 and "committed" not in words
            return len(positions) <= 1 and (count == "0" and may_miss or count == "1" and "refused:expired" not in words)
        repeats = Counter(word(answer) for answers in heard for answer in answers)
        expect("A28", f"200 ids of both kinds repeated past request_ttl_s, while epoch leaders fail: {dict(repeats)}", [heard[n] for n in range(200) if not is_true(n)][:1], [])


def security():
    with Shop(partitions=2, lanes=2, secure=True) as c:
        tokens = {"reader": c.grant("reader", "read-only"), "app": c.grant("app", "application", ["script.fresh"]), "nobody": "0" * 43}
        c.update({"key": "secret", "put": "1"}, id="secret")
        call = lambda procedure: {"procedure": procedure, "args": ["add", "mark", 1]}
        writes = [("POST", "/v1/update", {"mutations": [{"key": "mark", "add": 1}]}), ("POST", "/v1/update", {"checks": [{"key": "secret", "exists": True}]}), ("PUT", "/v1/keys/mark", b"1"),
                  ("DELETE", "/v1/keys/secret", None), ("POST", "/v1/call", call("script.run")), ("POST", "/v1/call", call("script.fresh2")), ("PUT", "/v1/modules/x", SCRIPT),
                  ("POST", "/v1/modules/script/rollback", None), ("POST", "/v1/procedures/script.run/disable", None), ("POST", "/v1/procedures/script.run/enable", None),
                  ("POST", "/v1/tokens", {"name": "x", "role": "admin"}), ("GET", "/v1/tokens", None), ("PATCH", "/v1/tokens/app", {"weight": 9}), ("DELETE", "/v1/tokens/app", None),
                  ("POST", "/v1/read", {"keys": ["secret"], "id": "taken"})]
        reads = [("POST", "/v1/read", {"keys": ["secret"]}), ("GET", "/v1/keys/secret", None), ("GET", "/v1/requests/secret", None), ("GET", "/v1/modules", None), ("GET", "/v1/overview", None)]
        for name, token in tokens.items():
            want = "refused:unauthenticated" if name == "nobody" else "refused:forbidden"
            denied = writes + (reads if name != "reader" else [])
            expect("S2", f"{name}: {len(denied)} requests that it may not send", [r[:2] for r in denied if word(c.send(*r, token=token)) != want], [])
        expect("S3", "none of them had an effect", (c.value("mark"), c.value("secret")), (None, "1"))
        expect("S2", "what they may", (word(c.send("POST", "/v1/call", call("script.fresh"), token=tokens["app"])), c.value("mark", token=tokens["reader"])), ("committed", "1"))
        expect("S7", "another's id", word(c.send("POST", "/v1/call", {**call("script.fresh"), "id": "secret"}, token=tokens["app"])), "refused:id_reused")
        expect("S1", "no TLS", c.code("/v1/keys/mark", "seq-0-0", authorization=f"Bearer {c.token}"), 403)
        for trial in range(6):
            token, away = c.grant(f"t{trial}", "admin"), random.choice(c.sequencers[1:])
            assert word(c.send("PUT", "/v1/keys/x", b"1", node=away, token=token)) == "committed"
            c.kill(away, *c.replicas[3:] * (trial % 2))
            time.sleep(0.5)
            expect("S5", "a revocation while nodes are down", c.run("token", "revoke", f"t{trial}").returncode, 0)
            if trial >= 4:
                c.kill(*list(c.processes))
            c.start(*[name for name in c.names if name not in c.processes])
            heard, end = Counter(), time.time() + 3
            while time.time() < end:
                heard[word(c.send("PUT", "/v1/keys/revoked", b"1", node=away, token=token))] += 1
            assert c.ready(*c.names)
            expect("S6", f"the revoked token at the node that missed it: {dict(heard)}", c.value("revoked"), None)
        files = [path for path in glob.glob(f"{c.dir}/**", recursive=True) if os.path.isfile(path) and "/certs/" not in path]
        secrets_ = [token.encode() for token in (c.token, tokens["app"], tokens["reader"])]
        expect("S8", f"no token in {len(files)} files", [path for path in files if os.path.exists(path) and any(s in open(path, "rb").read() for s in secrets_)], [])
        c.kill("rep-0-0")
        shutil.rmtree(f"{c.dir}/rep-0-0")
        shutil.copy(f"{c.dir}/cluster.toml", (elsewhere := tempfile.mkdtemp(dir=c.dir)) + "/cluster.toml")
        c.spawn("rep-0-0", "node", "--name", "rep-0-0", "--cluster", f"{elsewhere}/cluster.toml")
        time.sleep(4)
        expect("S11", "a node without a certificate does not join", c.code("/readyz", "rep-0-0"), 503)
        open(f"{elsewhere}/cluster.toml", "w").write(open(f"{c.dir}/cluster.toml").read().replace("127.0.0.1", "0.0.0.0"))
        c.kill("rep-0-1")
        refusal = c.run("node", "--name", "rep-0-1", "--dir", elsewhere)
        expect("S12", "an open node beyond loopback", (refusal.returncode, "--insecure" in refusal.stderr), (1, True))
    with Shop({"link_delay_us": 20000}, partitions=1, lanes=2, secure=True) as c:
        made = (c.send("POST", "/v1/tokens", {"name": f"new{n}", "role": "admin"})["secret"] for n in range(20))
        heard = Counter(word(c.send("PUT", "/v1/keys/x", b"1", node=c.sequencers[-1], token=token)) for token in made)
        expect("A19", f"first uses of new tokens at another sequencer: {dict(heard)}", heard["refused:unauthenticated"], 0)


def operations():
    with Shop(partitions=3, lanes=3) as c:
        tags = [tag_on(p, 3) for p in range(3)]
        def serves(node, seconds=20, on=tags):
            return word(c.until("POST", "/v1/update", {"mutations": [{"key": "{%s}/n" % tag, "add": 1} for tag in on], "timeout_ms": 5000}, node=node, seconds=seconds))
        zone = lambda z, names=c.names: [name for name in names if name.endswith(str(z))]
        c.kill(*c.names), c.start(*zone(0), *zone(1))
        expect("G10", "two zones restart, and the third stays dead", serves("seq-0-0"), "committed")
        c.start(*zone(2)), c.ready(*c.names)
        c.kill(*c.names), c.forget_notes("*"), c.start(*c.names)
        expect("G11", "everything reboots", (c.ready(*c.names), serves("seq-0-0")), (True, "committed"))
        c.kill("seq-0-2", "seq-0-1"), c.forget_notes("seq-0-1"), c.start("seq-0-1")
        expect("G11", "one member is dead and another reboots", (c.ready("seq-0-1"), serves("seq-0-1")), (True, "committed"))
        c.start("seq-0-2"), c.ready(*c.names)
        c.kill("seq-1-1"), time.sleep(1), c.kill("seq-1-2")
        expect("O5", "a lane is down to one sequencer", (serves("seq-0-0"), serves("seq-1-0")), ("committed",) * 2)
        c.start("seq-1-1", "seq-1-2"), c.ready(*c.names)
        for lane in range(3):
            members, through = c.sequencers[3 * lane:][:3], f"seq-{(lane + 1) % 3}-0"
            c.kill(*members), time.sleep(0.6)
            expect("G14", f"lane {lane} is dead", (c.pay(tags[lane], through), serves(through, 3, tags[:lane] + tags[lane + 1:])), ("refused:partition_unavailable", "committed"))
            c.start(*members), c.ready(*c.names)
        c.kill(*(down := zone(1, c.sequencers) + zone(2, c.sequencers))), time.sleep(3)
        expect("O13", "no node is ready without a majority", [n for n in c.processes if c.code("/readyz", n) != 503 or c.code("/healthz", n) != 200], [])
        c.start(*down), c.ready(*c.names)
        before = c.value("{%s}/n" % tags[0])
        c.kill(*c.names), c.forget_notes("*"), c.start(*zone(0), *zone(1)), time.sleep(4)
        if serves("seq-0-0", 2) != "committed":
            expect("G12", "status names whom it waits for", "-2" in c.run("status").stdout, True)
            expect("G13", "recover without its flag changes nothing", (c.run("recover").returncode, c.pay(tags[0]) == "committed"), (1, False))
            expect("O16", "recover with it", (c.run("recover", "--accept-data-loss").returncode, c.value("{%s}/n" % tags[0])), (0, before))
        c.start(*zone(2)), c.ready(*c.names)
        for name in ("seq-2-1", "rep-1-1"):
            c.signal(signal.SIGSTOP, name)
            old, c.ports[name] = c.processes.pop(name), PORT + 100 + 2 * c.names.index(name)
            c.processes["old"] = old
            c.forget_notes(name)
            c.processes[name] = subprocess.Popen([BINARY, "replace", name, "--host", "127.0.0.1", "--port", str(c.ports[name]), "--cluster", f"{c.dir}/cluster.toml",
                                                  "--dir", tempfile.mkdtemp(dir=c.dir)], stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
            expect("O8", f"the replacement of a paused {name} serves", c.ready(name), True)
            old.send_signal(signal.SIGCONT), time.sleep(3)
            expect("O9", "the old node exits, and all know the new address", (old.poll() is not None, all(f":{c.ports[name]}" in str(c.send("GET", "/v1/cluster", node=n)) for n in c.names)), (True, True))
            c.kill("old")
        for name in ("seq-0-1", "rep-0-1"):
            resource.prlimit(c.processes[name].pid, resource.RLIMIT_FSIZE, (1, 1))
            answers, end = Counter(), time.time() + 25
            while c.processes[name].poll() is None and time.time() < end:
                answers[c.pay(tags[0])] += 1
            expect("O11", f"{name} cannot write: {dict(answers)}", (c.processes[name].poll(), [a for a in answers if "aborted" in a]), (1, []))
            c.kill(name), c.start(name)
            expect("O11", "and it serves again afterwards", c.ready(name), True)
        c.kill("rep-2-0")
        open(f"{c.dir}/other.toml", "w").write(open(f"{c.dir}/cluster.toml").read() + "[settings]\nrequest_ttl_s = 77\n")
        files = sorted(glob.glob(f"{c.dir}/rep-2-0/**", recursive=True))
        expect("O12", "a folder of other settings", (c.run("node", "--name", "rep-2-0", "--dir", c.dir, "--cluster", f"{c.dir}/other.toml").returncode, sorted(glob.glob(f"{c.dir}/rep-2-0/**", recursive=True))), (1, files))
        c.start("rep-2-0"), c.ready(*c.names)
        expect("O14", "verify", c.run("verify").returncode, 0)


def clients():
    """The program's own client, and each `conform` program that $CONFORM names, joined by semicolons."""
    with Shop(partitions=2, lanes=2) as c:
        told, end, endpoint = {}, time.time() + 45, f"127.0.0.1:{PORT}"
        def conform(command):
            process = subprocess.Popen([*command.split(), endpoint], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            assert process.stdout.readline().strip() == "{}"
            while time.time() < end:
                marks = [f"{secrets.token_hex(6)}" for _ in range(30)]
                print(json.dumps([{"op": "update", "mutations": [["add", mark, 1]], "timeout_ms": random.choice([20, 200, 1000]), "saved_only": random.random() < 0.2}
                                  for mark in marks]), file=process.stdin, flush=True)
                told.update({mark: (command, answer["status"]) for mark, answer in zip(marks, json.loads(process.stdout.readline()))})
            process.stdin.close(), process.wait()
        def program():
            while time.time() < end:
                mark = secrets.token_hex(6)
                code = c.run("call", "script.run", "add", mark, "1", *random.choice([[], ["--write", mark]])).returncode
                told[mark] = ("lockstep call", {0: "committed", 4: "refused", 5: "unknown", 6: "unreachable"}.get(code, code))
        rollbacks = Counter()
        def roll_back():
            while time.time() < end:
                name = "m" + secrets.token_hex(4)
                if all(word(c.until("PUT", f"/v1/modules/{name}?version={n}&timeout_ms=1000", build(n), node=random.choice(c.sequencers), seconds=1)) == "committed" for n in (1, 2, 3)):
                    rollbacks[name] = c.run("rollback", name).returncode
                time.sleep(0.2)
        threads = [threading.Thread(target=conform, args=[command]) for command in os.environ.get("CONFORM", "").split(";") if command]
        threads += [threading.Thread(target=target) for target in (program, program, roll_back)]
        [t.start() for t in threads], time.sleep(3)
        while time.time() < end - 8:
            victims, how = random.sample(c.sequencers, random.choice([1, 1, 2, 4])), random.choice([signal.SIGSTOP, signal.SIGKILL, signal.SIGTERM])
            victims += c.replicas[3:] * (random.random() < 0.2)
            c.signal(how, *victims), time.sleep(random.choice([0.1, 0.5, 2]))
            c.signal(signal.SIGCONT, *victims) if how == signal.SIGSTOP else (c.kill(*victims), c.start(*victims))
            time.sleep(0.7)
        [t.join() for t in threads], c.ready(*c.names), time.sleep(3)
        marks, counts = list(told), {}
        for at in range(0, len(marks), 2000):
            counts.update({row["key"]: row["value"] for row in c.read(keys=marks[at:at + 2000]).get("rows", [])})
        for client in {client for client, _ in told.values()}:
            seen = Counter((status, counts.get(mark, "0")) for mark, (who, status) in told.items() if who == client)
            allowed = {("committed", "1"), ("saved", "1"), ("refused", "0"), ("unreachable", "0"), ("unknown", "0"), ("unknown", "1")}
            expect("C2 C4", f"{client}: answers and effects {dict(seen)}", set(seen) - allowed, set())
        seen = Counter((rollbacks[m["name"]], m["version"]) for m in c.until("GET", "/v1/modules")["modules"] if m["name"] in rollbacks)
        expect("C6", f"exit codes of `lockstep rollback`, and versions afterwards: {dict(seen)}", set(seen) - {(0, 4), (4, 3), (6, 3), (5, 3), (5, 4)}, set())


def fairness():
    with Shop({"memory_mb": 512, "request_ttl_s": 30}, partitions=1, lanes=2, secure=True) as c:
        greedy, modest = (c.grant(name, "admin") for name in ("greedy", "modest"))
        checkout = lambda token: Stream(c, 100, payments(tags_on(0, 1, 200, "a"), tags_on(0, 1, 200, "b"), 2000), token, c.sequencers)
        def flood(make, seconds, connections=300, until=None):
            heard, end = Counter(), time.time() + seconds
            async def caller(n):
                link = await c.connect(c.sequencers[n % 6])
                while time.time() < end and not heard[until]:
                    heard[word(answer := await c.post(link, "/v1/call", {"procedure": "script.run", **make(random.randrange(10**9))}, greedy))] += 1
                    await asyncio.sleep(0.1 * (answer["status"] == "refused"))
            async def everyone():
                await asyncio.gather(*map(caller, range(connections)))
            asyncio.run(everyone())
            return +heard
        floods = {"no flood": None, "one hot key": lambda n: {"args": ["add", "hot", 1, "burn", 100000, ""], "writes": ["hot"]},
                  "costly calls": lambda n: {"args": ["burn", 600000, ""], "writes": [f"k{n}"]}}
        for what, make in floods.items():
            same, other = checkout(greedy), checkout(modest)
            heard = flood(make, 8) if make else time.sleep(4)
            for row, whose, stream in (("B9 F4 F8", "the same token's", same), ("F3 S10", "another token's", other)):
                tally = stream.stop().between()
                is_served = tally.failed < 0.01 and tally.p99 < 1000
                if is_served and make and not heard:
                    print(row, f"unsure the callers of {what} did not even connect in time: {tally}")
                    continue
                expect(row, f"{whose} checkout beside {what} {dict(heard or {})}: {tally}", is_served, True)
        c.update({"key": "large", "put": "x" * 60000})
        other = checkout(modest)
        new_id = c.dated_ids()
        heard = flood(lambda n: {"id": new_id(), "args": ["whole", "large", ""], "reads": ["large"]}, 25, 30, "refused:over_quota")
        time.sleep(1)
        tally = other.stop().between()
        expect("F6", f"another token beside one that fills its quota {dict(heard)}: {tally}", ("refused:over_quota" in heard, tally.failed), (True, 0))
        expect("F6", "the quota frees itself", word(c.until("PUT", "/v1/keys/k", b"1", token=greedy, seconds=70)), "committed")
        expect("F7", "every node's peak is within 512 MiB", [n for n in c.names if c.memory_mib(n, "VmHWM") > 512], [])


def recovery():
    with Shop({"checkpoint_interval_s": 5, "epoch_interval_ms": 25}, partitions=3, lanes=3) as c:
        load = lambda *more: subprocess.Popen([BINARY, "bench", "--endpoint", f"127.0.0.1:{c.ports['seq-1-0']}", "--players", "60000", "--rate", "4000", *more], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        bench = load("--seconds", "75")
        time.sleep(10)
        c.kill("rep-0-0", "rep-1-1", "rep-2-2"), shutil.rmtree(f"{c.dir}/rep-1-1")
        time.sleep(50)
        began, _ = time.time(), c.start("rep-0-0", "rep-1-1", "rep-2-2")
        expect("B11", "replicas that are 200,000 trades behind, or empty, serve again under load", (c.ready(*c.names, seconds=30), bench.poll()), (True, None))
        print(f"    after {time.time() - began:.1f} s")
        expect("B11 A37", "the benchmark's check passes", (bench.communicate()[0], bench.returncode)[1], 0)
        healthy = Stream(c, 200, payments(tags_on(1, 3, 200, "a"), tags_on(2, 3, 200, "b"), 2000), nodes=["seq-1-0", "seq-2-0"])
        doomed = Stream(c, 200, payments(tags_on(0, 3, 200, "c"), tags_on(1, 3, 200, "d"), 500), nodes=["seq-1-0"])
        time.sleep(2), c.kill(*c.sequencers[:3]), time.sleep(2), doomed.stop()
        died = c.status("seq-1-0")["epoch"]
        end = time.time() + 240
        while time.time() < end and c.status("seq-1-0").get("durable_epoch", 0) <= died:
            time.sleep(1)
        print(f"    after {time.time() - end + 240:.0f} s")
        expect("G15", "the logs are trimmed past the death of a lane", c.status("seq-1-0")["durable_epoch"] > died, True)
        for name in c.sequencers[3:]:
            c.kill(name), c.start(name), c.ready(name), time.sleep(1)
        tally = healthy.stop().between(0, time.time() - 25)
        expect("G14", f"the other partitions meanwhile: {tally}", tally.failed < 0.01, True)
        c.start(*c.sequencers[:3])
        expect("O7", "the lane comes back", (c.ready(*c.names), c.run("verify").returncode), (True, 0))
        rows = c.read(keys=["{%s}/coins" % tag for tag in tags_on(0, 3, 200, "c") + tags_on(1, 3, 200, "d")])["rows"]
        expect("B7", "payments that it interrupted add up", sum(int(row["value"]) for row in rows), 0)


def keys():
    """Odd keys and prefixes against one map, in memory and after restarts."""
    with Shop({"cache_mb": 1}, partitions=3, lanes=1) as c:
        coded = lambda raw: {"base64": base64.b64encode(raw).decode()}
        plain = lambda item: base64.b64decode(item["base64"]) if isinstance(item, dict) else item.encode()
        piece = lambda most: b"".join(random.choices([b"{", b"}", b"a", b"\0", b"\xff", b"{a}", b"{a}", b"{\xff}", b"{a\0}", b"b" * 200], k=random.randint(1, most)))
        tagged = lambda raw: b"{" in raw and raw.find(b"}", raw.index(b"{")) > raw.index(b"{") + 1
        model, wrong, reads = {}, [], 0
        for step in range(1500):
            if step % 300 == 299:
                c.restart_cold()
            changes = {piece(5): random.choice([None, str(step)]) for _ in range(6)} | dict.fromkeys(random.sample(list(model), min(2, len(model))))
            assert word(c.update(*[{"key": coded(k), **({"put": v} if v else {"delete": True})} for k, v in changes.items()])) == "committed"
            model = {k: v for k, v in (model | changes).items() if v}
            prefixes, named = [piece(3) for _ in range(random.randint(1, 2))], [piece(4) for _ in range(3)]
            got = c.read(prefixes=[coded(p) for p in prefixes], keys=[coded(k) for k in named])
            want = sorted((k, v) for k, v in model.items() if k in named or k.startswith(tuple(prefixes))) if all(map(tagged, prefixes)) else "refused:invalid"
            reads += word(got) == "committed"
            wrong += [(prefixes, named)] * (want != ([(plain(r["key"]), r["value"]) for r in got.get("rows", [])] if word(got) == "committed" else word(got)))
        expect("A2", f"{reads} reads of odd keys and prefixes", wrong, [])


def drain():
    with Shop(partitions=2, lanes=2) as c:
        dropped, ends, heard = 0, [], Counter()
        for name in c.sequencers + c.replicas[:2]:
            stream = Stream(c, 300, payments(tags_on(0, 2, 200), tags_on(1, 2, 200), 5000), nodes=[name if name in c.sequencers else "seq-0-0"])
            time.sleep(1.5)
            began, process = time.time(), c.processes.pop(name)
            process.terminate()
            ends.append((process.wait(), time.time() - began < 3))
            stream.stop(), heard.update(stream.between().answers)
            dropped += sum(answer != "committed" for due, wait, answer in stream.log if due < began - 0.1)
            c.start(name), c.ready(*c.names)
        expect("O2", f"SIGTERM to each node under load {dict(heard)}", (dropped, set(ends)), (0, {(0, True)}))
        seen, listener = [], socket.create_server(("127.0.0.1", PORT + 190))
        def carry(source, sink, kept):
            with contextlib.suppress(OSError):
                while data := source.recv(65536):
                    kept.append(data), sink.sendall(data)
        def listen():
            while True:
                near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", PORT))
                for way in ((near, far, seen), (far, near, [])):
                    threading.Thread(target=carry, args=way, daemon=True).start()
        threading.Thread(target=listen, daemon=True).start()
        for command in [[BINARY, "get", "k", "--endpoint"]] + [line.split() for line in os.environ.get("CONFORM", "").split(";") if line]:
            seen.clear()  # the token is too long to hide in a few hundred compressed bytes
            subprocess.run([*command, f"127.0.0.1:{PORT + 190}"], env={**os.environ, "LOCKSTEP_TOKEN": secrets.token_hex(2000)}, input=b"", capture_output=True, timeout=60)
            expect("C5", f"{command} has a token and no CA", 0 < sum(map(len, seen)) < 1000, True)


def revocation():
    with Shop({"memory_mb": 512}, partitions=4, lanes=1, secure=True) as c:
        def hammer(token, node, seconds):
            heard, end = Counter(), time.time() + seconds
            def caller(request):
                while time.time() < end:
                    answer = c.send(*request(), node=node, token=token)
                    heard[word(answer) if "status" in answer else "listed" if "tokens" in answer else "done"] += 1
            requests = [lambda: ("POST", "/v1/tokens", {"name": "x" + secrets.token_hex(4), "role": "admin"}), lambda: ("GET", "/v1/tokens"),
                        lambda: ("PUT", "/v1/modules/evil", SCRIPT), lambda: ("GET", "/v1/keys/k")]
            threads = [threading.Thread(target=caller, args=[request]) for request in requests]
            [t.start() for t in threads], [t.join() for t in threads]
            return dict(heard)
        root, c.token = c.token, c.grant("boss", "admin")
        for name, wipe in (("old", False), ("root", True)):
            token = root if wipe else c.grant(name, "admin")
            c.kill("seq-0-1"), time.sleep(0.5)
            assert c.run("token", "revoke", name).returncode == 0
            shutil.rmtree(f"{c.dir}/seq-0-1") if wipe else c.grant(name, "admin")
            c.signal(signal.SIGSTOP, "seq-0-0", "seq-0-2"), c.start("seq-0-1")
            threading.Timer(2, c.signal, [signal.SIGCONT, "seq-0-0", "seq-0-2"]).start()
            heard = hammer(token, "seq-0-1", 4)
            c.ready(*c.names), time.sleep(2)
            made = [t["name"] for t in c.send("GET", "/v1/tokens")["tokens"] if t["name"][0] == "x"] + [m["name"] for m in c.until("GET", "/v1/modules")["modules"] if m["name"] == "evil"]
            expect("S6", f"the revoked token {name} at a sequencer that starts alone {heard}", (made, {"committed", "done"} & set(heard)), ([], set()))
        with contextlib.suppress(ImportError):
            import grpc
            token, answers = c.grant("piped", "admin"), []
            channel = grpc.secure_channel(f"127.0.0.1:{c.ports['seq-0-2']}", grpc.ssl_channel_credentials(open(f"{c.dir}/certs/ca.pem", "rb").read()))
            def adds():
                for _ in range(1000):
                    yield b"\x0a\x0b\x32\x09\x12\x07\x0a\x03sum\x20\x02"
                    time.sleep(0.01)
            (revoker := threading.Timer(1, lambda: (c.run("token", "revoke", "piped"), time.sleep(0.3), answers.append(c.value("sum"))))).start()
            call = channel.stream_stream("/lockstep.v1.Lockstep/Pipeline")(adds(), metadata=[("authorization", f"Bearer {token}")])
            with contextlib.suppress(grpc.RpcError):
                list(call)
            revoker.join(), time.sleep(1)
            expect("S4", f"a revoked token's pipeline, after {answers} writes", (call.code().name, c.value("sum")), ("UNAUTHENTICATED", answers[0]))
        c.grant("leaked", "admin")
        c.kill(*c.replicas[9:]), time.sleep(1)
        padded = lambda n: build(n) + b"\0\xa1\x8d\x06\0" + bytes(100000)
        heard = Counter(word(c.send("PUT", "/v1/modules/script", padded(n), node=c.sequencers[n % 3])) for n in range(1, 60))
        for command in (["rollback", "script"], ["disable", "script.run"], ["token", "revoke", "leaked"]):
            done = c.run(*command)
            expect("S5 A12", f"{command} while a partition is down, after deploys of 100 KB {dict(heard)}", (done.returncode, done.stderr[:150] * bool(done.returncode)), (0, ""))
        c.start(*c.replicas[9:]), c.ready(*c.names)
        c.kill(*c.names), os.remove(f"{c.dir}/certs/root.hash")
        assert c.run("certs", "--cluster", f"{c.dir}/cluster.toml").returncode == 0
        c.start(*c.names), c.ready(*c.names)
        expect("S5", "a new root token works, and the old does not", [word(c.until("GET", "/v1/keys/k", token=t)) for t in (open(f"{c.dir}/certs/root.token").read().strip(), root)], ["committed", "refused:unauthenticated"])


def outage():
    """Payments are saved as a partition or its lane stops, for four times the window of a dated id."""
    for how in ("paused", "killed", "without its lane"):
        with Shop({"request_ttl_s": 8}, partitions=3, lanes=3) as c:
            down, up = tag_on(1, 3), tag_on(0, 3)
            shapes = [(down, [down]), (down, [down, up]), (up, [up, down]), (up, [down])]
            bodies = [{"id": "{%s}order%d" % (home, n), "id_is_random": n % 8 < 4, "mutations": [{"key": "{%s}/paid%d" % (tag, n), "add": 1} for tag in tags], "timeout_ms": 500}
                      for n, (home, tags) in enumerate(shapes * 4)]
            new_id = c.dated_ids()
            bodies += [{**body, "id": new_id(body["id"]), "mutations": [{**it, "key": it["key"] + "d"} for it in body["mutations"]]} for body in bodies]
            expired = set()
            victims, heard, healed, end = c.replicas[3:6], Counter(), threading.Event(), time.time() + 100
            def caller(n):
                send = lambda **more: c.send("POST", "/v1/update", {**bodies[n], **more}, node=random.choice(c.sequencers[:3]))
                answer = send(saved_only=n % 8 < 4)
                heard["first " + word(answer)] += 1
                while word(answer) not in ("committed", "refused:expired") and time.time() < end:
                    # Some callers keep repeating, and some wait until they hear that the outage is over.
                    time.sleep(0.5) if n % 16 < 8 else (healed.wait(), time.sleep(0.3))
                    answer = send()
                if word(answer) == "refused:expired" and n >= 16:
                    expired.add(n)
                again = send()
                heard["another position"] += again["status"] == "committed" and again["position"] != answer.get("position")
            time.sleep(1)
            c.kill(*victims) if how == "killed" else c.signal(signal.SIGSTOP, *victims)
            callers = [threading.Thread(target=caller, args=[n]) for n in range(len(bodies))]
            [t.start() for t in callers], time.sleep(1)
            c.kill(*c.sequencers[3:6] * (how == "without its lane"))
            time.sleep(32)
            c.start(*[name for name in c.names if name not in c.processes]), c.signal(signal.SIGCONT, *victims)
            healed.set(), [t.join() for t in callers]
            keys = {m["key"]: n for n, body in enumerate(bodies) for m in body["mutations"]}
            counts = {row["key"]: row["value"] for row in c.read(keys=list(keys)).get("rows", [])}
            wrong = [key for key, n in keys.items() if counts.get(key) != (None if n in expired else "1")]
            expect("A28 A38 G7", f"repeats after a partition was {how} {dict(+heard)}, and {len(expired)} expired", (wrong, heard["another position"]), ([], 0))


def phantoms():
    """Calls whose trial runs wander where the real run never goes, and deposits into long values."""
    with Shop(partitions=3, lanes=1) as c:
        assert word(c.until("PUT", "/v1/modules/lazy", SCRIPT_MODULE)) == "committed"
        for part in range(5):
            c.update(*[{"key": "{rows}/%d" % (4000 * part + n), "put": "x"} for n in range(4000)])
        for n in range(40):
            c.update({"key": "{bytes}/%d" % n, "put": "x" * 250000})
        detours = {"too many rows": [("scan", "{rows}/")], "too many bytes": [("scan", "{bytes}/")], "a prefix to clear": [("clear", "{rows}/")],
                   "large values": [("get", "{bytes}/%d" % n) for n in range(40)], "too many keys": [("get", f"k{n}") for n in range(4100)]}
        call = lambda steps, **more: c.until("POST", "/v1/call", {"procedure": "lazy.run", "args": arguments(steps), "timeout_ms": 8000, **more}, seconds=5)
        for what, detour in detours.items():
            seen = Counter()
            for n, tag in enumerate(("rows", "bytes", *(tag_on(p, 3) for p in range(3)))):
                c.update({"key": "{%s}summary" % tag, "put": "42"})
                answer = call([("return_if_exists", "{%s}summary" % tag), *detour], **{"id": f"{what}{n}"} if n % 2 else {})
                seen[answer.get("result", word(answer))] += 1
            expect("A7 A18", f"a call that would meet {what} if a row were absent", dict(seen), {"42": 5})
            expect("A8 A30", f"and one that does meet {what}", word(call([("return_if_exists", "absent"), *detour])), "aborted:too_large")
        for size in (100, 129, 172, 5000, 120000, 262144):
            for far in (False, True):
                key, value = "{%s}/long%d" % (tag_on(far, 3), size), ("stone " * 50000)[:size]
                c.update({"key": key, "put": value})
                payer = [{"key": "{%s}/%d" % (tag_on(2, 3), n), "add": -1} for n in range(3 * far)]
                answers = {word(c.update(*payer, {"key": key, "deposit": amount})) for amount in (5, 7)}
                expect("A22", f"deposits into {size} bytes, from {'another' if far else 'the same'} partition, keep both value and amount",
                       (answers, c.value(key) == value + " + 12"), ({"committed"}, True))


def absence():
    """The writes of one replay window are twice what the log may hold."""
    for row, victims in (("O3", ["rep-1-0"]), ("O3", ["rep-0-0"]), ("O6", ["rep-1-0", "rep-1-1", "rep-1-2"])):
        with Shop({"memory_mb": 512, "checkpoint_interval_s": 2}, partitions=2, lanes=1) as c:
            players, others = tags_on(0, 2, 300), tags_on(0, 2, 300, "q")
            note = lambda payer, _: [{"key": "{%s}/note" % payer, "put": "x" * 20000}]
            load, checkout = Stream(c, 200, trades(players, players, note, 5000)), Stream(c, 50, trades(others, others, timeout_ms=5000))
            time.sleep(10)
            died = time.time()
            c.kill(*victims), time.sleep(30)
            control, tally = checkout.between(0, died - 1), checkout.between(died + 1, died + 25)
            if control.failed < 0.01:
                expect(row, f"checkout beside 4 MB/s with {victims} dead: {tally}", tally.failed < 0.01, True)
            else:
                print(row, f"unsure checkout failed before the fault: {control}")
            c.start(*victims)
            expect("B11 O4", "and they catch up under that load", c.ready(*victims), True)
            load.stop(), checkout.stop()
            expect("B8 O14", "afterwards", (word(c.update({"key": "{%s}/n" % players[0], "add": 1})), c.run("verify").returncode), ("committed", 0))


def fees():
    with Shop(partitions=4, lanes=1) as c:
        wallet, ids = "{%s}/fees" % tag_on(0, 4, "h"), []
        def paying(players):
            trade = trades(players, players, lambda *_: [{"key": wallet, "deposit": 1}], 3000)
            def make(number):
                path, body = trade(number)
                ids.append(name := body["mutations"][0]["key"] + secrets.token_hex(6))
                return path, {**body, "id": name}
            return make
        for how, seconds in (("paused", 2), ("killed", 10)):
            others, own = Stream(c, 150, paying(tags_on(1, 4, 500) + tags_on(2, 4, 500))), Stream(c, 150, paying(tags_on(3, 4, 2000)))
            time.sleep(3)
            began, victims = time.time(), c.replicas[9:]
            c.signal(signal.SIGSTOP, *victims) if how == "paused" else c.kill(*victims)
            time.sleep(seconds)
            c.signal(signal.SIGCONT, *victims) if how == "paused" else c.start(*victims)
            c.ready(*c.names), others.stop(), own.stop()
            tally = others.between(began, began + seconds)
            expect("B10", f"trades that pay a fee while another partition is {how} for {seconds} s: {tally}", tally.failed < 0.01 and tally.p50 < 500, True)
        total = c.value(wallet)
        ran = sum("found" in c.until("GET", "/v1/requests/" + quote(name, safe="")) for name in ids)
        expect("A21 A24", "the wallet then holds one fee for each trade that ran", total, str(ran))


def rot():
    """A bit flips in a node's copy of the tokens, and in a replica's memory."""
    with Shop(partitions=1, lanes=1, secure=True) as c:
        for trial in range(8):
            token, name = c.grant(f"t{trial}", "admin"), random.choice(c.names[1:])
            c.kill(name)
            data = bytearray(open(path := f"{c.dir}/{name}/tokens.json", "rb").read())
            at = re.search(rb'"version": ?', data).end() if trial < 4 else random.randrange(len(data))
            data[at] ^= (data[at] ^ ord("9") or 1) if trial < 2 else 1 << random.randrange(4)
            open(path, "wb").write(data), c.start(name)
            serves = c.ready(name, seconds=20)
            time.sleep(2)
            writes = lambda: {word(c.send("PUT", "/v1/keys/k", b"1", node=node, token=token)) for node in c.sequencers}
            before, code = writes(), c.run("token", "revoke", f"t{trial}").returncode
            time.sleep(2)
            expect("S5 O10", f"a token works, and then is revoked, after damage to byte {at} of {name}'s tokens.json",
                   (serves, before, code, writes()), (True, {"committed"}, 0, {"refused:unauthenticated"}))
    with Shop(partitions=1, lanes=1) as c:
        victim, honest, changed = "rep-0-1", b"731649205817", b"731649205819"
        c.update({"key": "sum", "put": honest.decode()}), time.sleep(1)
        c.signal(signal.SIGSTOP, victim)
        flips, pid = 0, c.processes[victim].pid
        with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
            for first, last in re.findall(r"^(\w+)-(\w+) rw-p", open(f"/proc/{pid}/maps").read(), re.M):
                for at in range(int(first, 16), int(last, 16), 1 << 24):
                    for found in re.finditer(honest, os.pread(memory.fileno(), min(1 << 24, int(last, 16) - at), at)):
                        flips += os.pwrite(memory.fileno(), changed, at + found.start()) > 0
        c.signal(signal.SIGCONT, victim), time.sleep(1)
        c.update({"key": "sum", "add": 1}), time.sleep(5)
        caught = re.findall("hashes differ|is corrupt|a cached row has changed", open(f"{c.dir}/{victim}.log").read())
        serves, code = c.ready(victim), c.run("verify").returncode
        c.kill("rep-0-0", "rep-0-2")
        expect("G16", f"a replica whose memory was changed in {flips} places is caught {caught}, and repairs itself",
               (bool(caught), serves, code, c.value("sum")), (True, True, 0, "731649205818"))


def shares():
    with FaultyShop({"checkpoint_interval_s": 1}, hung_disks=True, partitions=1, lanes=1) as c:
        checkout = Stream(c, 300, payments(tags_on(0, 1, 500, "a"), tags_on(0, 1, 500, "b"), 2000))
        time.sleep(3), [c.hang_disk(name) for name in c.replicas], time.sleep(3)
        began, stored = time.time(), [c.status(name)["durable_epoch"] for name in c.replicas]
        time.sleep(8)
        assert stored == [c.status(name)["durable_epoch"] for name in c.replicas], "the checkpoints did not hang"
        tally = checkout.stop().between(began - 3)
        [c.free_disk(name) for name in c.replicas]
        expect("B12", f"checkout while all three replicas' checkpoints hang for 11 s: {tally}", tally.failed < 0.01, True)
    with Shop({"memory_mb": 512}, partitions=1, lanes=1, secure=True) as c:
        greedy, modest = (c.grant(name, "admin") for name in ("greedy", "modest"))
        def hold(head, body):
            with contextlib.suppress(OSError):
                link = c.tls.wrap_socket(socket.create_connection(("127.0.0.1", PORT), timeout=5), server_hostname="127.0.0.1")
                link.sendall(f"{head} HTTP/1.1\r\nhost: x\r\nauthorization: Bearer {greedy}\r\ncontent-length: {body}\r\n\r\n".encode() + bytes(body // 2))
                return link
        for what, head, sizes in (("unfinished bodies", "POST /v1/update", [4 << 20] * 20 + [200000] * 60), ("connections", "GET /v1/status", [0] * 1500)):
            held = [hold(head, size) for size in sizes]
            large = lambda token: word(c.send("POST", "/v1/update", {"mutations": [{"key": f"v{n}", "put": "x" * 250000} for n in range(4)]}, token=token))
            own = large(greedy)
            if own == "committed":
                print("F9", f"unsure {what} did not fill the token's share")
            else:
                expect("F9", f"another token beside one whose {what} have filled its share ({own})", [large(modest) for _ in range(5)], ["committed"] * 5)
            [link.close() for link in held if link], time.sleep(2)


class SmallDisks(Shop):
    def start(self, *names):
        for name in self.replicas * (names == tuple(self.names)):
            os.mkdir(f"{self.dir}/{name}")
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96m", "disk", f"{self.dir}/{name}"], check=True)
        super().start(*names)

    def close(self):
        self.kill(*list(self.processes))
        subprocess.run(["umount", *(f"{self.dir}/{name}" for name in self.replicas)])
        super().close()


def full():
    """Writes across two partitions fill the replicas' disks, while replicas are killed."""
    with SmallDisks({"checkpoint_interval_s": 1, "memory_mb": 512}, partitions=2, lanes=1) as c:
        tags, sent, end = [tag_on(p, 2) for p in range(2)], [], time.time() + 90
        refusals = lambda: sum(word(answer) == "refused:disk_full" for _, answer in sent)
        def caller():
            while refusals() < 300 and time.time() < end:
                name, hoard = secrets.token_hex(8), {"base64": base64.b64encode(os.urandom(100000)).decode()}
                marks = [{"key": "{%s}mark/%s" % (tag, name), "add": 1} for tag in tags]
                body = {"id": name, "id_is_random": True, "saved_only": random.random() < 0.3, "mutations": [*marks, {"key": "{%s}hoard/%s" % (tags[0], name), "put": hoard}]}
                sent.append((body, c.send("POST", "/v1/update", body, node=random.choice(c.sequencers)))), time.sleep(0.05)
        callers = [threading.Thread(target=caller) for _ in range(6)]
        [t.start() for t in callers]
        while any(t.is_alive() for t in callers):
            time.sleep(2), c.kill(victim := random.choice(c.replicas)), c.start(victim), c.ready(victim)
        assert refusals(), "the disks did not fill"
        marks = {row["key"]: row["value"] for row in c.read(prefixes=["{%s}mark/" % tag for tag in tags])["rows"]}
        seen = Counter((answer["status"], *(marks.get(m["key"], "0") for m in body["mutations"][:2])) for body, answer in sent)
        allowed = {("committed", "1", "1"), ("saved", "1", "1"), ("refused", "0", "0"), ("unknown", "0", "0"), ("unknown", "1", "1")}
        expect("O11 G6 A40", f"answers and effects as the disks fill: {dict(seen)}", set(seen) - allowed, set())
        committed = [(body, answer) for body, answer in sent if answer["status"] == "committed"][-30:]
        repeats = [(c.until("POST", "/v1/update", {**body, "saved_only": False}, seconds=5), answer) for body, answer in committed]
        expect("A25 A40", "repeats on full disks get their outcomes", [pair for pair in repeats if pair[0] != pair[1]][:1], [])
        expect("O14", "verify", (c.ready(*c.names), c.run("verify").returncode), (True, 0))


def idle():
    with Shop(partitions=1, lanes=1) as c:
        for saved_only in (False, True):
            heard = Counter()
            async def burst():
                links = [await c.connect() for _ in range(20)]
                body = lambda n: {"mutations": [{"key": f"k{n}", "add": 1}], "saved_only": saved_only}
                heard.update(map(word, await asyncio.gather(*(c.post(link, "/v1/update", body(n)) for n, link in enumerate(links)))))
            for _ in range(3):
                time.sleep(4), asyncio.run(burst())
            expect("F1", f"bursts of 20 small writes, saved only: {saved_only}: {dict(heard)}", set(heard) - {"committed", "saved"}, set())
        for victims in (c.replicas, c.sequencers[1:]):
            c.signal(signal.SIGSTOP, *victims)
            began, heard = time.time(), [word(c.send("POST", "/v1/update", {"mutations": [{"key": "k", "add": 1}], "timeout_ms": 200})) for _ in range(5)]
            expect("A15", f"five timeouts of 200 ms while {victims} are paused: {heard}", time.time() - began < 3, True)
            c.signal(signal.SIGCONT, *victims), c.ready(*c.names)


def following():
    """The clients, as every sequencer is replaced."""
    with Shop(partitions=1, lanes=1) as c:
        callers = [Caller(command, f"127.0.0.1:{PORT}") for command in conform_commands()]
        for name in c.sequencers:
            c.kill(name), c.forget_notes(name)
            c.ports[name] += 100
            c.processes[name] = subprocess.Popen([BINARY, "replace", name, "--host", "127.0.0.1", "--port", str(c.ports[name]), "--cluster", f"{c.dir}/cluster.toml",
                                                  "--dir", tempfile.mkdtemp(dir=c.dir)], stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
            assert c.ready(*c.names), f"{name} was not replaced"
            for _ in range(24):
                [caller.add("moving", 3000) for caller in callers], time.sleep(0.5)
        for caller in callers:
            expect("C1", f"{caller.name} after all three sequencers have moved", [caller.add("moved", 9000) for _ in range(5)], ["committed"] * 5)
            caller.close()


def copies():
    """The clients, against sequencers that only refuse, and that note when each copy comes."""
    import grpc
    from concurrent.futures import ThreadPoolExecutor
    sys.path.insert(0, f"{HERE}/../../clients/python/src")
    from lockstep.v1 import lockstep_pb2 as pb
    nodes = [pb.Node(name=f"{kind}-0-{zone}", address=f"127.0.0.1:{PORT + zone + 3 * (kind == 'rep')}", zone=zone, **{group: 0})
             for kind, group in (("seq", "lane"), ("rep", "partition")) for zone in range(3)]
    arrivals = {}
    def refuse(request, _=None):
        arrivals.setdefault(request.id.decode(), []).append(time.time())
        code = request.id.decode().split("/")[0]
        return pb.Answer(sequence=request.sequence, status=pb.STATUS_REFUSED, reason=pb.Reason(code=code, retryable=True, retry_after_ms=10 * (code != "no_leader")))
    def pipeline(batches, call):
        call.send_initial_metadata([])
        return (pb.Answers(answers=map(refuse, batch.requests)) for batch in batches)
    coding = lambda request, answer: {"request_deserializer": request.FromString, "response_serializer": answer.SerializeToString}
    server = grpc.server(ThreadPoolExecutor(32), [grpc.method_handlers_generic_handler("lockstep.v1.Lockstep", {
        "Execute": grpc.unary_unary_rpc_method_handler(refuse, **coding(pb.Request, pb.Answer)),
        "Pipeline": grpc.stream_stream_rpc_method_handler(pipeline, **coding(pb.Requests, pb.Answers)),
        "Describe": grpc.unary_unary_rpc_method_handler(lambda *_: pb.Cluster(id="0" * 16, partitions=1, lanes=1, nodes=nodes, request_ttl_s=6), **coding(pb.DescribeRequest, pb.Cluster)),
        "GetStatus": grpc.unary_unary_rpc_method_handler(lambda *_: pb.NodeStatus(serving=True), **coding(pb.StatusRequest, pb.NodeStatus))})])
    [server.add_insecure_port(node.address) for node in nodes], server.start()
    for caller in [Caller(command, nodes[0].address) for command in conform_commands()]:
        for code in ("overloaded", "hot_key", "over_quota"):
            ids = [f"{code}/{secrets.token_hex(6)}" for _ in range(20)]
            answers = {caller.add("k", 2000, id=name) for name in ids}
            time.sleep(0.5)
            counts = Counter(len(arrivals[name]) for name in ids)
            # A slow answer may draw a hedge, but a retry would double every count.
            expect("C7", f"{caller.name} sends this many copies when told {code}: {dict(counts)}", (answers, counts[1] >= 15), ({"refused"}, True))
        caller.add("k", 5000, id=(name := f"no_leader/{secrets.token_hex(6)}")), time.sleep(1)
        span = arrivals[name][-1] - arrivals[name][0]
        expect("C3", f"{caller.name} has 5 s, and sends {len(arrivals[name])} copies in {span:.1f} s", 3.5 < span < 5.5, True)
        caller.close()
    server.stop(0)


def repeats():
    """Repeats of chosen ids are turned away for three times `request_ttl_s`, while replicas are killed."""
    import raw_pipeline as raw
    def pay(c, bodies):
        for body in bodies:
            assert word(c.until("POST", "/v1/update", body)) == "committed"
    def keep_asking(c, ask):
        end, turn = time.time() + 33, 0
        while time.time() < end:
            ask(turn := turn + 1)
            if turn % 8 == 0:
                c.kill(victim := random.choice(c.replicas)), c.start(victim)
    def judge(c, how, bodies, heard):
        """The first body is repeated only now."""
        counts = [(word(c.update(*body["mutations"], id=body["id"])), c.value(body["mutations"][0]["key"])) for body in bodies]
        if heard["committed"]:
            print("A25", f"unsure repeats that are {how} got {dict(heard)}")
        expect("A25 G7 G21", f"repeats that are {how} {dict(heard)}", set(counts), {("committed", "1")})
    payment = lambda name, *more: {"id": "{ann}" + name, "mutations": [{"key": "{ann}/" + name, "add": 1}, *more]}
    with Shop({"request_ttl_s": 10, "memory_mb": 512}, partitions=2, lanes=1) as c:
        pages = [{"key": "{%s}/page" % tag, "put": "p" * 100000} for tag in (tag_on(0, 2), tag_on(1, 2))]
        bodies, heard = [payment("quiet"), payment("first", *pages), dict(reversed(payment("last", *pages).items()))], Counter()
        pay(c, bodies)
        def behind_uploads(turn):
            node, links = c.sequencers[turn % 3], []
            for size in [8 << 20] * 30 + [1 << 20] * 20 + [150000] * 20:
                links.append(socket.create_connection(("127.0.0.1", c.ports[node])))
                links[-1].sendall(f"POST /v1/update HTTP/1.1\r\nhost: 127.0.0.1\r\ncontent-length: {size}\r\n\r\n".encode())
            time.sleep(1), heard.update(word(c.send("POST", "/v1/update", body, node=node)) for body in bodies[1:])
            [link.close() for link in links]
        keep_asking(c, behind_uploads), judge(c, "refused unread", bodies, heard)
    with Shop({"request_ttl_s": 10, "memory_mb": 512}, partitions=2, lanes=1) as c:
        bodies, pipeline = [payment(name) for name in ("quiet", "a", "b")], raw.Pipeline(c, c.sequencers[1])
        pay(c, bodies)
        def behind_a_burst(turn):
            requests = [("burst", raw.options(id=f"{{ann}}{turn}-{n}") + raw.update(raw.add("{ann}/a", 0))) for n in range(15000)]
            requests += [("repeat", raw.options(timeout_ms=1, id="{ann}" + name) + raw.update(raw.add("{ann}/" + name, 1))) for name in "ab"]
            numbered = list(enumerate(requests, pipeline.sequence + 1))
            pipeline.sequence += len(requests)
            pipeline.open.update({number: (label, time.time()) for number, (label, _) in numbered})
            pipeline.send_message(b"".join(raw.field(1, raw.field(1, number) + request) for number, (_, request) in numbered))
            pipeline.drain(), time.sleep(1)
        keep_asking(c, behind_a_burst), judge(c, "shed", bodies, Counter(pipeline.tally("repeat").answers))


def remedies():
    """Three partitions die with large backlogs, and the fourth takes heavy writes. A token is then revoked through a sequencer that dies."""
    with FaultyShop({"memory_mb": 512, "checkpoint_interval_s": 2}, hung_disks=True, partitions=4, lanes=1, secure=True) as c:
        leaked, victims = c.grant("leaked", "admin"), c.replicas[3:]
        assert word(c.until("PUT", "/v1/modules/script", build(2))) == "committed"
        def fill(partition):
            body, end = {"mutations": [{"key": "{%s}/note" % tag_on(partition, 4), "put": "x" * 250000}], "timeout_ms": 1000}, time.time() + 25
            for written in range(2000):
                if (answer := word(c.until("POST", "/v1/update", body, seconds=3))) != "committed" or time.time() > end:
                    break
            return f"{written // 4} MB and then {answer}"
        [c.hang_disk(name) for name in victims]
        backlog = [fill(partition) for partition in (1, 2, 3)]
        c.kill(*victims), [c.free_disk(name) for name in victims]
        beside = fill(0)
        expect("A12", f"a roll-back beside dead partitions that took {backlog}, and another that took {beside}", c.run("rollback", "script").returncode, 0)
        expect("S5", "a revocation there", word(c.until("DELETE", "/v1/tokens/leaked", node="seq-0-1")), "done")
        c.kill("seq-0-1"), time.sleep(6)
        tried = lambda nodes: {word(c.send("GET", path, node=node, token=leaked)) for node in nodes for path in ("/v1/tokens", "/v1/modules")}
        expect("S5", "the revoked token, once that sequencer has died", tried(["seq-0-0", "seq-0-2"]), {"refused:unauthenticated"})
        c.start("seq-0-1", *victims)
        expect("S5 S6", "and once every node is back", (c.ready(*c.names), time.sleep(3), tried(c.sequencers)), (True, None, {"refused:unauthenticated"}))
        expect("A12 O14", "a partition then runs the restored code", (c.call(("get", "{%s}" % tag_on(1, 4), "")).get("result"), c.run("verify").returncode), ("BUILD00000;-;", 0))


def versions():
    """So many changes that the catalog forgets the oldest. Then only a replica that has fetched the catalog is left."""
    from concurrent.futures import ThreadPoolExecutor
    with Shop({"checkpoint_interval_s": 2}, partitions=1, lanes=1) as c:
        last, deploys = 330, {f"m{n}": 4 if n else 24 for n in range(16)}
        def change(name, version):
            if version <= deploys[name]:
                return c.until("PUT", f"/v1/modules/{name}?version={version}&timeout_ms=3000", build(version))
            return c.until("POST", f"/v1/procedures/{name}.run/{'disable' if version % 2 else 'enable'}?version={version}&timeout_ms=3000")
        with ThreadPoolExecutor(16) as pool:
            first = dict(zip(deploys, pool.map(lambda name: {version: change(name, version) for version in range(1, last + 1)}, deploys)))
        assert {word(answer) for answers in first.values() for answer in answers.values()} == {"committed"}
        c.kill("rep-0-0"), shutil.rmtree(f"{c.dir}/rep-0-0"), c.start("rep-0-0")
        expect("O14", "an emptied replica fetches the catalog", (c.ready(*c.names), c.run("verify").returncode), (True, 0))
        c.kill("rep-0-1", "rep-0-2"), time.sleep(1)
        repeat = lambda name, version: "first answer" if (again := change(name, version)) == first[name][version] else again["status"]
        few = list(deploys)[1:]
        expect("A9", f"repeats of deploys after {last * len(deploys)} changes", {repeat(name, version) for name in few for version in range(1, 5)}, {"first answer"})
        # P10 lets these end unknown, and has expected failures of its own.
        seen = Counter(repeat(*it) for it in (("m0", 1), ("m0", 2), ("m0", 24), ("m1", 5), ("m1", 6)))
        current = {m["version"] for m in c.until("GET", "/v1/modules")["modules"] if m["name"] in deploys}
        expect("A9", f"repeats of forgotten changes get no other answer, and change nothing: {dict(seen)}", (set(seen) - {"first answer", "unknown"}, current), (set(), {last}))
        for name, to in zip(few, (1, 2, 3, 6)):
            answer = c.until("POST", f"/v1/modules/{name}/rollback?version={last + 1}&to={to}")
            result = c.until("POST", "/v1/call", {"procedure": f"{name}.run", "reads": ["k"]}).get("result")
            expect("A10", f"a roll-back to the old version {to}", (word(answer), result), ("committed", f"BUILD{min(to, 4):05};"))


def touched():
    """A token that may not read touches thousands of keys, beside large rows that it does not touch."""
    with Shop({"memory_mb": 512}, partitions=2, lanes=1, secure=True) as c:
        app = c.grant("app", "application", ["script.run"])
        for n in range(40):
            c.update({"key": "{heavy}/large%d" % n, "put": "x" * 250000})
        call = lambda steps, **more: c.until("POST", "/v1/call", {"procedure": "script.run", "args": [a for step in steps for a in step], "timeout_ms": 30000, **more}, token=app)
        for tag in ("light", "heavy"):
            key, declared = lambda stem, n: "{%s}/%s/%d" % (tag, stem, n), {"write_prefixes": ["{%s}/" % tag]}
            values = lambda stem: Counter(row["value"] for row in c.read(prefixes=["{%s}/%s/" % (tag, stem)]).get("rows", []))
            adds = [("add", key("a", n), "1") for n in range(5400)]
            answer = call(adds, id=tag, **declared)
            expect("A30 S1", f"5,400 keys under the {tag} prefix", (word(answer), values("a")), ("committed", {"1": 5400}))
            expect("A25", "and a repeat", (call(adds, id=tag, **declared) == answer, values("a")), (True, {"1": 5400}))
            answer = call([("copy", key("a", n), key("b", n)) for n in range(5400)], **declared)
            expect("A30 S1", f"10,800 keys under the {tag} prefix", (word(answer), values("b")), ("committed", {"1": 5400}))
            answer = call([("add", key("c", n), "1") for n in range(4000)])
            expect("A7 F2", "4,000 keys to discover", (word(answer), values("c")), ("committed", {"1": 4000}))
        expect("F7", "every node's peak is within 512 MiB", [n for n in c.names if c.memory_mib(n, "VmHWM") > 512], [])


def spawned(c, *arguments):
    """Runs a command beside the caller, and ends it with this program."""
    endpoint = ",".join(f"127.0.0.1:{c.ports[name]}" for name in c.sequencers[:3])
    process = subprocess.Popen([BINARY, *map(str, arguments), "--endpoint", endpoint], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    atexit.register(process.kill)
    return process


def counted(c, counter):
    return sum(c.status(name).get("counters", {}).get(counter, 0) for name in c.processes)


class LaneShop(Shop):
    """Three partitions, with a wallet on each."""
    WALLETS = [tag_on(partition, 3) for partition in range(3)]

    def pay_all(self):
        for tag in self.WALLETS:
            assert coins(self, tag, seconds=60) is not None, "no read commits"
            pay_times(self, tag, 10)

    def copy_folders(self, *names):
        for name in names:
            self.kill(name), shutil.copytree(f"{self.dir}/{name}", f"{self.dir}/{name}.old"), self.start(name), self.ready(name)

    def lose_folders(self, *names):
        """Each gets its copy back, if it has one."""
        self.kill(*names), self.forget_notes(*names)
        for name in names:
            shutil.rmtree(f"{self.dir}/{name}")
            with contextlib.suppress(FileNotFoundError):
                os.rename(f"{self.dir}/{name}.old", f"{self.dir}/{name}")

    def judge(self, what, lanes, paid):
        members = self.sequencers[:3 * lanes] + self.replicas
        expect("N14", f"{what}: every node serves", serves := self.ready(*members), True)
        if not serves:
            print(self.run("status").stdout, self.run("recover", "--accept-data-loss")), self.ready(*members)
        expect("N13", f"{what}: the balances and hashes", ([coins(self, tag) for tag in self.WALLETS], self.run("verify").returncode), ([paid] * 3, 0))


def eras():
    """A folder from before a change of lanes meets a member that has missed payments, while the one that knows better is paused."""
    for settings in ({}, {"disks_never_restored": True}):
        with LaneShop(settings, partitions=3, lanes=2) as c:
            c.pay_all(), c.copy_folders("seq-0-1")
            expect("N13", "from two lanes to one", c.run("resize", "--lanes", "1").returncode, 0)
            c.kill("seq-0-2"), c.pay_all()
            c.signal(signal.SIGSTOP, "seq-0-0"), c.lose_folders("seq-0-1"), c.kill(*c.replicas), c.start("seq-0-1", "seq-0-2", *c.replicas)
            expect("N14 G8", f"a read through the old folder, with {settings}", coins(c, c.WALLETS[0], "seq-0-1", 10), None, 20)
            c.signal(signal.SIGCONT, "seq-0-0"), c.judge("an old sequencer", 1, 20)
        # The same, but the member sleeps from the stop on, and the folder is copied then.
        with LaneShop(settings, partitions=3, lanes=2) as c:
            c.kill("rep-0-2"), c.pay_all()
            resize = spawned(c, "resize", "--lanes", 1)
            assert any("transactions wait" in line for line in resize.stderr)
            resize.kill(), c.signal(signal.SIGSTOP, "seq-0-1", "seq-0-2")
            shutil.copytree(f"{c.dir}/seq-0-1", f"{c.dir}/seq-0-1.old"), c.signal(signal.SIGCONT, "seq-0-1")
            time.sleep(5), c.start("rep-0-2"), c.pay_all()
            c.signal(signal.SIGSTOP, "seq-0-0"), c.lose_folders("seq-0-1"), c.kill(*c.replicas), c.start("seq-0-1", *c.replicas), c.signal(signal.SIGCONT, "seq-0-2")
            expect("N14 G8", f"a read through a folder from the stop, with {settings}", coins(c, c.WALLETS[0], "seq-0-1", 10), None, 20)
            c.signal(signal.SIGCONT, "seq-0-0"), c.judge("a sequencer from the stop", 1, 20)


def stops():
    """Nodes lose their folders, and the command is killed, in the stop of a change of lanes. A dead replica makes that last two seconds."""
    for lanes, victims, are_old, delay in [(1, "seq-0-1", False, 1), (1, "seq-0-1 seq-1-1", True, 1), (2, "seq-0-0 seq-1-0 seq-2-0", False, 1),
                                           (2, "rep-0-0 rep-1-0", False, 2.2), (1, "rep-0-0 rep-1-0", True, 2.2)]:
        with LaneShop(partitions=3, lanes=lanes + 1) as c:
            c.copy_folders(*victims.split() * are_old), c.kill("rep-0-2"), c.pay_all()
            resize = spawned(c, "resize", "--lanes", lanes)
            assert any("transactions wait" in line for line in resize.stderr)
            time.sleep(delay), resize.kill(), c.lose_folders(*victims.split())
            time.sleep(4), c.start("rep-0-2", *victims.split())
            c.judge(f"{'old' if are_old else 'empty'} {victims} in the stop", lanes, 10)


def shelved():
    """Dated ids are repeated once a flood has pushed their records out of memory, through restarts, fetches and moves."""
    from concurrent.futures import ThreadPoolExecutor
    with Shop({"memory_mb": 512}, partitions=2, lanes=2) as c, ThreadPoolExecutor(32) as pool:
        new_id = c.dated_ids()
        bodies = [{"id": new_id(f"{{a{n}}}"), "id_is_random": True, "mutations": [{"key": f"{{a{n}}}/paid", "add": 1}, {"key": "{shop}/takings", "add": 1}]} for n in range(600)]
        def outcome(body):
            answers = (c.until("POST", "/v1/update", body, node=random.choice(c.sequencers[:3])) for _ in range(10))
            return next(((word(it), it.get("position")) for it in answers if word(it) != "unknown:no_answer" and "timeout" not in word(it)), None)
        first = list(pool.map(outcome, bodies))
        assert {it[0] for it in first} == {"committed"}
        for _ in range(20):
            c.run("bench", "--players", "20000", "--rate", "30000", "--seconds", "10", "--retries", "0.02")
            if outcome(bodies[0]) != first[0] or counted(c, "record_loaded"):
                break
        else:
            print("N15 unsure no record was read from the disk")
        def repeat(what):
            expect("N15 G7", f"repeats {what}", [(a, b) for a, b in zip(first, pool.map(outcome, bodies)) if a != b], [])
        def resize(*flags):
            command = spawned(c, "resize", *flags)
            while command.poll() is None:
                repeat(f"during {flags}")
                if "--partitions" in flags:
                    c.kill(victim := random.choice(c.replicas)), c.start(victim), c.ready(victim, seconds=5)
            expect("N6", f"{flags} ends", command.returncode and command.stderr.read()[-300:], 0), repeat(f"after {flags}")
        load = spawned(c, "bench", "--players", 20000, "--rate", 1000, "--seconds", 900)
        repeat("from the disk")
        c.kill(*c.names), c.start(*c.names), c.ready(*c.names), repeat("after every node was killed")
        for name in c.replicas:
            c.kill(name), shutil.rmtree(f"{c.dir}/{name}"), c.start(name), repeat(f"while {name} fetches state"), c.ready(name)
        resize("--partitions", 2, "--isolate", "shop"), resize("--partitions", 2), c.ready(*c.names), resize("--lanes", 1)
        load.kill()
        expect("N15 G7", "each payment was made once", (c.value("{shop}/takings"), c.run("verify").returncode), ("600", 0))


def drops():
    """A drop with bots and repeats sells out, while replicas and sequencers are killed, paused and wiped."""
    with Shop({"checkpoint_interval_s": 2}, partitions=4, lanes=2) as c:
        flags = "--players 50000 --rate 1000 --drop-rate 10000 --drop-bots 0.3 --drop-stock 250000 --double-clicks 0.05 --retries 0.05 --bot-reads 200 --seconds 60 --json"
        bench, in_streaks = spawned(c, "bench", *flags.split()), 0
        assert any("measuring" in line for line in bench.stderr)
        end = time.time() + 50
        while time.time() < end:
            time.sleep(random.uniform(0.5, 2))
            in_streaks, zone, partition = max(in_streaks, counted(c, "ran_in_streak")), random.choice("012"), random.randrange(4)
            fault = random.choice(["kill", "pause", "wipe", "partition"])
            names = c.replicas[3 * partition:][:3] if fault == "partition" else [name for name in c.names if name[-1] == zone and random.random() < 0.7]
            if fault == "pause":
                c.signal(signal.SIGSTOP, *names), time.sleep(random.uniform(0, 2)), c.signal(signal.SIGCONT, *names)
            else:
                c.kill(*names), [shutil.rmtree(f"{c.dir}/{name}") for name in names if fault == "wipe"], time.sleep(random.random()), c.start(*names)
            expect("O7", f"every node serves after {fault} {names}", c.ready(*c.names, seconds=120), True)
        report, errors = bench.communicate(timeout=400)
        if not in_streaks:
            print("N16 unsure no claim ran in a streak")
        expect("N16 A37", f"the benchmark's check, with {in_streaks} claims in streaks", bench.returncode and (re.findall(r'"problems".*?]', report), errors[-300:]), 0)
        expect("N16 O14", "hashes agree", (c.run("verify").returncode, [name for name in c.names if re.search("differ|panicked", open(f"{c.dir}/{name}.log").read())]), (0, []))


def deadlines():
    """Copies that were held for over 10 s, while every node was killed."""
    with Shop(partitions=2, lanes=1) as c:
        date, add = int(c.dated_ids()()[2:14], 16), {"key": "{ann}/coins", "add": 1}
        first = c.update(add, id="{ann}first", sent_after_ms=date)
        time.sleep(22), c.kill(*c.names), c.start(*c.names), c.ready(*c.names)
        expect("A39", "a copy of what has run", (word(first), c.update(add, id="{ann}first", sent_after_ms=date).get("position")), ("committed", first.get("position")))
        expect("A39", "a copy of what has not", (word(c.update(add, id="{ann}second", sent_after_ms=date)), c.value("{ann}/coins")), ("refused:too_old", "1"))


def backups():
    """Each object of a backup is damaged in turn, and then removed."""
    with Shop(partitions=2, lanes=1) as c:
        vault, target = f"{c.dir}/vault", f"{c.dir}/restored"
        for turn in range(2):
            last = [c.update({"key": f"{{w{n}}}/coins", "add": 1}) for n in range(50)][-1]["position"]["epoch"]
            expect("N1", "`backup --to` returns", c.run("backup", "--to", vault).returncode, 0)
        c.kill(*c.names)
        def restore():
            shutil.rmtree(target, ignore_errors=True)
            done = c.run("restore", "--from", vault, "--dir", target, "--at", str(last), "--json")
            return done.stderr + done.stdout if done.returncode else json.loads(done.stdout)["rows_hash"]
        whole, refused = restore(), 0
        expect("N1", "all that was committed before it can be restored", len(glob.glob(f"{target}/rep-*")), 6)
        for path in filter(os.path.isfile, glob.glob(f"{vault}/**", recursive=True)):
            data, name = open(path, "rb").read(), os.path.relpath(path, vault)
            for fault in ("damaged", "missing")[not data:]:
                if fault == "damaged":
                    at = random.randrange(len(data))
                    with open(path, "wb") as file:
                        file.write(data[:at] + bytes([data[at] ^ 1]) + data[at + 1:])
                else:
                    os.remove(path)
                # A restore need not read every object.
                if (said := restore()) != whole:
                    refused += 1
                    expect("N4", f"{name} is {fault}: {said.strip()[-200:]!r}", (glob.glob(f"{target}/???-*"), fault == "missing" or os.path.basename(name) in said), ([], True))
            with open(path, "wb") as file:
                file.write(data)
        expect("N4", "some restores are refused", refused >= 4, True)


class GrownShop(Shop):
    """Two partitions and a lane, with a backup and steady payments. Each node that joins has a machine, and so a cluster file, of its own."""
    PARTITION, LANE = [f"rep-2-{zone}" for zone in range(3)], [f"seq-1-{zone}" for zone in range(3)]
    TAGS = [f"w{n}" for n in range(24)]

    def __init__(self):
        self.joined, self.sent, self.first, self.is_paying, self.next_port = [], [], {}, False, PORT + 20
        super().__init__({"memory_mb": 512, "request_ttl_s": 6}, partitions=2, lanes=1)
        self.vault = f"{self.dir}/vault"
        assert not self.run("backup", "--to", self.vault).returncode

    def home(self, name):
        return f"{self.dir}/host-{name}" if name in self.joined else self.dir

    def spawn(self, name, *arguments):
        with open(f"{self.dir}/{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen([BINARY, *arguments, "--dir", self.home(name)], stdout=log, stderr=log)

    def join(self, *names):
        for name in names:
            self.spawn(name, "join", name, "--endpoint", f"127.0.0.1:{self.ports['seq-0-0']}", "--host", "127.0.0.1", "--port", str(self.ports[name]))

    def grow(self, names, *flags):
        resize = spawned(self, "resize", *flags)
        for name in set(names) - set(self.joined):
            self.ports[name], self.next_port = self.next_port, self.next_port + 2
            self.joined.append(name)
        time.sleep(4), self.join(*names)
        while resize.poll() is None:
            time.sleep(0.5), self.join(*(name for name in names if self.processes[name].poll() is not None))
        assert not resize.returncode and self.ready(*self.processes), resize.stderr.read()

    def grow_both(self):
        with self.paying():
            self.grow(self.PARTITION, "--partitions", 3), self.grow(self.LANE, "--lanes", 2)

    def payment(self, tag, new_id=lambda prefix: prefix + secrets.token_hex(8)):
        self.sent.append({"id": new_id(f"{{{tag}}}"), "timeout_ms": 1000, "mutations": [{"key": f"{{{tag}}}/{secrets.token_hex(8)}", "add": 1}]})
        return self.sent[-1]

    def attempt(self, body, node=None):
        answer = self.send("POST", "/v1/update", body, node or random.choice([n for n in self.sequencers + self.joined if "seq" in n]), patience=3)
        if answer["status"] == "committed" and self.first.setdefault(body["id"], answer["position"]) != answer["position"]:
            expect("G7", f"the position of {body['id']}", answer["position"], self.first[body["id"]])
        return word(answer)

    @contextlib.contextmanager
    def paying(self):
        def pay():
            while self.is_paying:
                with contextlib.suppress(OSError, http.client.HTTPException):
                    self.attempt(self.payment(random.choice(self.TAGS), *[self.dated_ids()] * random.randrange(2)))
                    self.attempt(random.choice(self.sent))
                time.sleep(0.02)
        self.is_paying, payer = True, threading.Thread(target=pay, daemon=True)
        payer.start()
        yield
        time.sleep(1)
        self.is_paying = False
        payer.join()

    def audit(self, row, what):
        """Repeats every payment. Each that was acknowledged must then have been made once, and no stranger's at all."""
        from concurrent.futures import ThreadPoolExecutor
        def settle(body):
            return next((it for it in (self.attempt(body) for _ in range(60)) if it in ("committed", "refused:expired", "unknown:forgotten") or time.sleep(0.2)), None)
        members = self.names + self.joined
        expect(row, f"{what}: every node serves", serves := self.ready(*members) or self.run("status").stdout, True)
        assert serves is True
        with ThreadPoolExecutor(16) as pool:
            ends = list(pool.map(settle, self.sent))
        rows = {it["key"]: it["value"] for it in self.read(prefixes=[f"{{{tag}}}/" for tag in self.TAGS])["rows"]}
        allowed = {("committed", True, "1"), ("refused:expired", False, None), ("unknown:forgotten", True, "1"), ("unknown:forgotten", False, "1"), ("unknown:forgotten", False, None)}
        seen = Counter((end, body["id"] in self.first, rows.pop(body["mutations"][0]["key"], None)) for body, end in zip(self.sent, ends))
        expect(f"{row} G7", f"{what}: {dict(Counter(ends))}", (set(seen) - allowed, rows, self.run("verify").returncode), (set(), {}, 0))

    def founds_anew(self):
        file = Path(self.dir, "cluster.toml")
        before, done = file.read_text(), self.run("init", "--json", "--cluster", file)
        return file.read_text() != before or not done.returncode and json.loads(done.stdout)["new"]

    def twin(self):
        """The same payments and addresses, with a folder of its own and no processes."""
        twin = copy.copy(self)
        twin.dir, twin.processes = tempfile.mkdtemp(prefix="repro-"), {}
        twin.joined, twin.sent, twin.first, twin.ports = map(copy.copy, (self.joined, self.sent, self.first, self.ports))
        atexit.register(twin.close)
        return twin

    def snapshot(self):
        """All folders at one instant. Each cluster file gets new ports for the nodes that it lists."""
        self.signal(signal.SIGSTOP, *self.processes), time.sleep(0.2)
        twin = self.twin()
        shutil.copytree(self.dir, twin.dir, dirs_exist_ok=True, ignore=shutil.ignore_patterns("vault", "???-?-?.log"))
        self.signal(signal.SIGCONT, *self.processes)
        twin.ports = {name: port + 100 for name, port in self.ports.items()}
        for file in Path(twin.dir).rglob("cluster.toml"):
            file.write_text(re.sub(r"(?<=127.0.0.1:)\d+", lambda port: str(int(port[0]) + 100), file.read_text()))
        return twin

    def list_all(self):
        """Gives every machine one file, which lists the added nodes too."""
        added = (f'\n[[node]]\nname = "{name}"\napi = "127.0.0.1:{self.ports[name]}"\npeer = "127.0.0.1:{self.ports[name] + 1}"\n' for name in self.joined)
        text = "resized_to = 3\n" + Path(self.dir, "cluster.toml").read_text() + "".join(added)
        [file.write_text(text) for file in Path(self.dir).rglob("cluster.toml")]
        return self

    def meddle(self, seconds):
        """Writes that must not reach another cluster, over HTTP and through a client that follows `Describe`. Gives how many commit."""
        end, commits = time.time() + seconds, 0
        while time.time() < end:
            for tag in random.sample(self.TAGS, 3):
                commits += not self.run("put", f"{{{tag}}}/stranger", "1", "--timeout", "1").returncode
            commits += self.attempt(self.payment(tag)) == "committed"
        return commits

    def start_apart(self, *names):
        """As on other machines, which have other notes in /dev/shm. The folder may be in there too, so it is reached from within."""
        for name in names:
            with open(f"{self.dir}/{name}.log", "a") as log:
                apart = 'mount -t tmpfs none /dev/shm && mkdir -p "$1" && mount -c --bind . "$1" && exec "$0" node --dir "$1" --name "$2"'
                self.processes[name] = subprocess.Popen(["unshare", "-rm", "sh", "-c", apart, BINARY, self.home(name), name], cwd=self.home(name), stdout=log, stderr=log)


def drills():
    """Copies of a cluster that has grown run beside it: whole, in part, and from the midst of a move and of a change of lanes."""
    with GrownShop() as c:
        def beside(twin, what, names, *commands):
            with c.paying():
                twin.start_apart(*names)
                commits = twin.meddle(8)
                for command in commands:
                    process = spawned(twin, *command)
                    commits += twin.meddle(6)
                    process.kill()
            c.audit("G22", f"beside {what}, which committed {commits}")
            twin.kill(*names)
        young = c.snapshot()
        c.grow_both()
        beside(young, "a copy from before it grew", c.names, ("resize", "--partitions", 1))
        beside(c.snapshot(), "copies of the founders", c.names, ("resize", "--lanes", 1))
        beside(c.snapshot(), "copies of those that joined", c.joined)
        beside(c.snapshot(), "copies of all", c.names + c.joined, ("resize", "--partitions", 2))
        moved = c.snapshot().list_all()
        moved.start_apart(*c.names, *c.joined), moved.audit("G22", "a whole copy whose file lists every node")
        beside(moved, "that copy", [], ("resize", "--lanes", 1)), moved.kill(*moved.processes)
        for flags, sign, leaving in ((("--partitions", 2), "slots", c.PARTITION), (("--lanes", 1), "transactions wait", c.LANE)):
            resize = spawned(c, "resize", *flags)
            assert any(sign in line for line in resize.stderr)
            twin = c.snapshot().list_all()
            twin.start_apart(*twin.names, *twin.joined)
            expect("G22", f"{flags} ends beside a copy from its midst", resize.wait() and resize.stderr.read(), 0)
            c.joined = [name for name in c.joined if name not in leaving]
            beside(twin, "that copy", []), twin.kill(*twin.processes), c.kill(*leaving)
        c.kill(*c.names), c.forget_notes("*"), c.start(*c.names), c.audit("G22", "after a reboot")


def rejoins():
    """Added groups lose all their volumes and join again. Later they are removed, and added on old folders, and then on new machines."""
    with GrownShop() as c:
        c.grow_both()
        for names, start in ((c.PARTITION, c.join), (c.LANE, c.join), (c.sequencers + c.LANE, c.start), (c.names + c.joined, c.start)):
            with c.paying():
                time.sleep(1)
            folders = [c.home(name) + f"/{name}" * (start == c.start) for name in names]
            c.kill(*names), c.forget_notes(*names), [os.rename(it, it + ".away") for it in folders], start(*names), time.sleep(6)
            expect("G18", f"`init` founds anew while {names} are empty", c.founds_anew(), False)
            whole = {"prefixes": [f"{{{tag}}}/" for tag in c.TAGS], "timeout_ms": 1000}
            reads = [c.send("POST", "/v1/read", whole, node, patience=3)["status"] for node in c.sequencers + c.LANE]
            expect("G18", "no read of all partitions commits then", "committed" in reads, False)
            [c.attempt(c.payment(tag)) for tag in c.TAGS[:8]]
            c.kill(*names), [(shutil.rmtree(it, ignore_errors=True), os.rename(it + ".away", it)) for it in folders], c.start(*names)
            c.audit("G18", "with the volumes back")
        c.kill(*c.joined)
        former = c.twin()
        [shutil.copytree(c.home(name), former.home(name)) for name in c.joined], c.start(*c.joined), c.ready(*c.joined)
        def shrink():
            with c.paying():
                expect("N6", "it shrinks", c.run("resize", "--partitions", "2", "--lanes", "1").returncode, 0)
            c.kill(*c.joined), c.forget_notes(*c.joined), [shutil.rmtree(c.home(name)) for name in c.joined]
        shrink(), [shutil.copytree(former.home(name), c.home(name)) for name in c.joined]
        c.grow_both(), c.audit("G8", "grown again on the folders of the first time")
        shrink(), c.joined.clear(), c.grow_both()
        with c.paying():
            former.start_apart(*former.joined), time.sleep(5)
        for node in c.LANE:
            # It may pass a payment on, which then counts.
            former.attempt(c.payment("w0"), node)
        c.first |= former.first
        c.audit("G22", "beside the former machines of its added names")


def revivals():
    """A cluster is restored at its own addresses while its added nodes still run, grows again, and is restored once more."""
    with GrownShop() as old:
        old.grow_both()
        for turn in range(2):
            old.audit("N3", "before the loss")
            epoch = json.loads(old.run("backup", "--to", old.vault, "--json").stdout)["epoch"]
            old.kill(*old.names)
            c = old.twin()
            c.joined, c.vault, file = [], f"{c.dir}/vault", Path(c.dir, "cluster.toml")
            def restore(folder, *flags):
                done = c.run("restore", "--from", old.vault, "--dir", folder, "--cluster", file, "--host", "127.0.0.1", *flags)
                return done.returncode == 0, len(glob.glob(f"{folder}/rep-?-?"))
            shutil.copy(f"{old.dir}/cluster.toml", file)
            expect("G23", "a restore under the old pin", restore(f"{c.dir}/other"), (False, 0))
            file.write_text(re.sub(r"(?m)^founding = .*\n", "", file.read_text()))
            expect("N3", "a restore under the old id", restore(c.dir), (True, 6))
            expect("G23", "another host restores another epoch", restore(f"{c.dir}/other", "--at", str(epoch - 20)), (False, 0))
            os.remove(f"{c.dir}/restore.deed")
            expect("G23", "a second restore with that file", restore(f"{c.dir}/other"), (False, 0))
            c.start(*c.names), c.ready(*c.names)
            expect("G23", "`init` founds the restored cluster anew", c.founds_anew(), False)
            expect("N20", "the old sequencers commit nothing", "committed" in [old.attempt(old.payment("w0"), node) for node in c.LANE], False)
            expect("N20", "it cannot use the old target", (bool(c.run("backup", "--to", old.vault).returncode), c.run("backup", "--check", old.vault).returncode), (True, 0))
            c.audit("N3", "once restored")
            for name in ("seq-0-1", "rep-0-1"):
                c.kill(name), shutil.rmtree(f"{c.dir}/{name}"), shutil.copytree(f"{old.dir}/{name}", f"{c.dir}/{name}"), c.start(name)
                expect("N20", f"{name} serves on the old cluster's folder", c.ready(name, seconds=3), False)
                c.kill(name), shutil.rmtree(f"{c.dir}/{name}"), c.start(name), c.ready(name)
            assert not c.run("backup", "--to", c.vault).returncode
            c.forget_notes(*c.LANE), c.grow_both(), c.audit("N3", "restored and grown")
            old.kill(*old.processes)
            old = c
        c.kill(*c.processes)


groups = {group.__name__: group for group in (limits, keys, drain, revocation, discovery, catalog, lifetime, security, operations, clients, fairness, recovery,
                                              outage, phantoms, absence, fees, rot, shares, idle, following, copies, full, repeats, remedies, versions, touched,
                                              eras, stops, shelved, drops, deadlines, backups, drills, rejoins, revivals)}
if "full" in (sys.argv[3:] or groups) and "OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, "-B", *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
try:
    for name in sys.argv[3:] or groups:
        groups[name]()
except BaseException:
    # Without waiting for the threads that send load, which may never end.
    traceback.print_exc(), atexit._run_exitfuncs(), os._exit(2)
print("BROKEN: " + " ".join(sorted(set(broken))) if broken else "all held")
sys.exit(bool(broken))
