"""Resizes a real cluster under load and faults, beside a backup and a reader of the feed.

    python3 tests/promises/resizes.py run target/release/lockstep [--seed N] [--seconds S]
    python3 tests/promises/resizes.py check RECORD

`run` records all that clients send and get back. The record is replayed by position on one map,
which must give every answer, every line of the feed, every export and every restore. The check
must then reject doctored copies of the record. A failed run keeps its folder, and says where.
"""

import argparse
import contextlib
import glob
import itertools
import json
import os
import random
import re
import secrets
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import urllib.parse
import zlib
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from callers import Caller, judge_saved
from calls import OUTCOMES, PATIENCE_S, WALLETS, ask, code_of, outcome_of, position_of, wait_for
from exchange import OWN_KEY, Traders, doctored_exchange, has_sent_calls, judge_exchange, switch
from inserts import JOB_KEY, Inserters, doctored_inserts, has_due_jobs, judge_inserts
from overload import Overload
from proxies import Proxies
from views import Browser, doctored_views, judge_views
from watches import Watcher, doctored_watches, judge_watches

ROOT = Path(__file__).resolve().parents[2]
FAR_MS = 10**9
MAX_POSTPONED_MS = 8000
TIMER_ROWS = "{lockstep/timers/"
# The benchmark checks its own answers. Its writes are taken from the feed.
BENCHMARK_KEY = re.compile(r"\{(?![wfqnt]\d+\})")


def alarm_module():
    """`arm ring KEY COUNTER DELAY` and `disarm ring KEY COUNTER` add 1 to COUNTER.

    `arm` returns the due time, at which `ring` adds 1 to KEY. `toil KEY` does that at once, after
    a million divisions, which take milliseconds and little fuel.
    """

    def sized(data):
        size = len(data)
        return (bytes([size]) if size < 128 else bytes([size & 127 | 128, size >> 7])) + data

    def section(kind, items):
        return bytes([kind]) + sized(bytes([len(items)]) + b"".join(items))

    i32, i64 = b"\x7f", b"\x7e"
    imports = {
        b"add": (i32 + i64, i64),
        b"now": (b"", i64),
        b"parse_number": (i32, i64),
        b"print_number": (i64, i32),
        b"timer_set": (i32 + i32 + i64, b""),
        b"timer_cancel": (i32 + i32, b""),
    }
    count, due, name = "4103 4201 1000 1a", "1001 4104 1002 7c", "4101 4102"
    divisions = "427f" + "2000 ad 80 427f 85" * 8 + "1a"
    toil = f"41c8d007 2100 0340 {divisions} 2000 4101 6b 2200 0d00 0b"
    code = {
        b"toil": f"{toil} 4101 4201 1000 1a 4100",
        b"arm": f"{count} {name} {due} 1004 {due} 1003",
        b"disarm": f"{count} {name} 1005 4100",
        b"ring": "4101 4201 1000 1a 4100",
    }
    first = len(imports)
    return (
        b"\0asm\1\0\0\0"
        + section(1, [b"\x60" + sized(a) + sized(b) for a, b in [*imports.values(), (i32, i32)]])
        + section(2, [b"\x08lockstep" + sized(n) + bytes([0, i]) for i, n in enumerate(imports)])
        + section(3, [bytes([first])] * len(code))
        + section(7, [sized(n) + bytes([0, first + i]) for i, n in enumerate(code)])
        + section(10, [sized(bytes.fromhex(f"00 {body} 0b")) for body in code.values()])
    )


class Cluster:
    """A cluster of `lockstep up`. `lockstep node` starts its killed nodes again, each alone."""

    def __init__(self, program, folder, port, is_packed=False):
        self.program, self.folder, self.port, self.is_packed = program, folder, port, is_packed
        self.supervisor, self.by_hand, self.commands, self.removed = None, {}, [], set()

    def spawn(self, log, *arguments):
        with open(f"{self.folder}.{log}", "a") as out, open(f"{self.folder}.{log}.err", "a") as err:
            command = [self.program, *map(str, arguments)]
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=out, stderr=err)
        self.commands.append(process)
        return process

    def output(self, log):
        return Path(f"{self.folder}.{log}").read_text()

    def command(self, *arguments, check=True):
        command = [self.program, *map(str, arguments), "--json"]
        done = subprocess.run(command, capture_output=True, text=True, timeout=2 * PATIENCE_S)
        if check and done.returncode:
            raise RuntimeError(f"{command[1:]}: {done.stdout[-500:]} {done.stderr[-500:]}")
        return done

    def up(self):
        flags = ["--packed"] * self.is_packed
        Path(f"{self.folder}.up").write_text("")
        self.supervisor = self.spawn("up", "up", "--dir", self.folder, "--port", self.port, *flags)
        wait_for(lambda: "ready" in self.output("up") or self.supervisor.poll(), "`up`")
        if self.supervisor.poll():
            raise RuntimeError(f"`up` failed: {self.output('up.err')[-500:]}")

    def file(self):
        return tomllib.loads((self.folder / "cluster.toml").read_text())

    def addresses(self, role=""):
        return {n["name"]: n["api"] for n in self.file()["node"] if n["name"].startswith(role)}

    def endpoint(self):
        return "--endpoint=" + ",".join(self.addresses("seq").values())

    def pids(self):
        command = ["ps", "-ww", "-o", "pid=,args=", "--ppid", str(self.supervisor.pid)]
        children = subprocess.run(command, capture_output=True, text=True).stdout
        named = {
            (name, int(line.split()[0]))
            for line in children.splitlines()
            for name in re.findall(r"--name (\S+)", line)
        }
        # A packed process stops a replica that a resize has removed, but its arguments keep it.
        listed, counts = self.addresses(), Counter(pid for _, pid in named)
        self.removed |= {it for it in named if it[0] not in listed and counts[it[1]] > 1}
        pids = dict(named - self.removed)
        return pids | {n: p.pid for n, p in list(self.by_hand.items()) if p.poll() is None}

    def with_packs(self, names):
        """Adds the names that share a process with these."""
        pids = self.pids()
        shared = {pids[name] for name in names if name in pids}
        return sorted({*names, *(name for name in pids if pids[name] in shared)})

    def signal(self, names, number):
        for name, pid in self.pids().items():
            if name in names:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)

    def kill(self, names):
        """Returns once their last threads have ended, and so have freed their folders."""
        handles = []
        for name, pid in self.pids().items():
            if name in names:
                with contextlib.suppress(ProcessLookupError):
                    handles.append(os.pidfd_open(pid))
                    os.kill(pid, signal.SIGKILL)
        for handle in handles:
            select.select([handle], [], [], PATIENCE_S)
            os.close(handle)

    def start(self, names):
        for name in set(names) & set(self.addresses()) - set(self.pids()):
            self.by_hand[name] = self.spawn(name, "node", "--dir", self.folder, "--name", name)

    def kill_all(self):
        self.supervisor.send_signal(signal.SIGSTOP)
        self.kill(self.pids())
        self.supervisor.kill()
        self.supervisor.wait()

    def members(self):
        shape = json.loads(ask(self.addresses()["seq-0-0"], "/v1/cluster")[0])
        return [n for n in shape.get("nodes", []) if n.get("partition", 0) < shape["partitions"]]

    def is_whole(self):
        """Every node serves, and no change log has a gap, so that another zone may fail."""
        addresses = [node["address"] for node in self.members()]
        return addresses and all(
            address
            and json.loads(ask(address, "/v1/status")[0]).get("serving")
            and not re.search(r"change_log_has_gap\S* 1", ask(address, "/metrics")[0])
            for address in addresses
        )

    def export(self, keep_in=None):
        done = self.command("export", self.endpoint(), check=False)
        if done.returncode:
            return None
        rows = [row for line in done.stdout.splitlines() if (row := row_of(json.loads(line)))]
        epoch = json.loads(done.stderr.splitlines()[-1])["epoch"]
        if keep_in:
            (keep_in / f"export-{epoch}").write_text(done.stdout)
        return {"epoch": epoch, "rows": rows, "ended_ms": time.time() * 1000}

    def export_after_timers(self):
        def settled():
            export, soon = self.export(), time.time() * 1000 + FAR_MS / 2
            is_done = export and all(due > soon for due in timers_of(export).values())
            is_done = is_done and not has_sent_calls(export) and not has_due_jobs(export, soon)
            return is_done and export

        return wait_for(settled, "an export in which the due timers have run")

    def close(self):
        if self.supervisor:
            self.kill_all()
            for note in glob.glob(f"/dev/shm/lockstep-{self.file()['id']}-*"):
                os.remove(note)
        for process in self.commands:
            process.kill()
            process.wait()


class Client:
    def __init__(self, cluster, large_slots=False):
        self.queues, self.padding = (3, 400) if large_slots else (60, 4)
        self.sequencers = list(cluster.addresses("seq").values())
        self.attempts, self.with_ids, self.log_time, self.proxies = [], [], 0, []

    def doors(self):
        return self.proxies or self.sequencers

    def send(self, request, look_up=False):
        kind = "call" if "procedure" in request else "update" if "mutations" in request else "read"
        path, body = f"/v1/{kind}", request | {"timeout_ms": 3000}
        if look_up:
            path, body = f"/v1/requests/{urllib.parse.quote(request['id'])}?timeout_ms=3000", None
        attempt = {"request": request, "look_up": look_up, "sent": time.monotonic()}
        attempt["door"] = random.choice(self.doors())
        text, log_time = ask(attempt["door"], path, body, patience=4)
        self.log_time = max(self.log_time, log_time)
        attempt |= {"got": time.monotonic(), "answer": json.loads(text), "log_time": self.log_time}
        self.attempts.append(attempt)
        return attempt["answer"]

    def settle(self, requests, look_up=False):
        def is_final(request):
            answer = self.send(request | {"saved_only": False}, look_up)
            return answer["status"] in OUTCOMES or code_of(answer) in ("expired", "forgotten")

        with ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda r: wait_for(lambda: is_final(r), f"an answer to {r}"), requests))

    def step(self, rng):
        a, b = rng.sample(range(rng.choice([4, WALLETS, WALLETS])), 2)
        payer, payee, amount = f"{{w{a}}}/coins", f"{{w{b}}}/coins", rng.randint(1, 60)
        fee, queue = f"{{f{rng.randrange(24)}}}/sum", f"{{q{rng.randrange(self.queues)}}}/"
        alarm, unique = f"{{t{rng.randrange(400)}}}/rings", secrets.token_hex(12)
        page = {"prefix": queue, "limit": rng.randint(1, 9), "reverse": rng.random() < 0.5}
        page |= rng.choice([{}, {"after": queue + unique[:2]}])
        if rng.random() < 0.2:
            return self.send(rng.choice([{"keys": [payer, payee, fee, alarm]}, {"ranges": [page]}]))
        if self.with_ids and rng.random() < 0.3:
            old = rng.choice(self.with_ids[rng.choice([0, -30]) :])
            return self.send(old, look_up=rng.random() < 0.3)
        deposit = {"key": fee, "deposit": amount}
        if rng.random() < 0.08:
            return self.send({"mutations": [{"key": f"{{n{a}}}/{unique}", "add": 1}, deposit]})
        payment = [{"key": payer, "add": -amount}, {"key": payee, "add": amount}, deposit]
        transfer = {"procedure": "marketplace.transfer", "args": [f"w{a}", f"w{b}", str(amount)]}
        timer, delay = ["ring", alarm, f"{{w{a}}}/calls"], rng.choice([0, 300, 2000, 8000, FAR_MS])
        job = unique * self.padding
        request = rng.choice(
            [
                {"checks": [{"key": payer, "at_least": amount}], "mutations": payment},
                transfer | rng.choice([{"writes": [payer, payee]}, {"discover": True}]),
                {"mutations": [deposit]},
                {"mutations": [{"key": payer, "add": 1}]},
                {"mutations": [{"key": queue + unique[i:], "put": job} for i in range(3)]},
                {"mutations": [{"key": queue, "delete_first": 2}, deposit]},
                {"procedure": "alarm.arm", "args": [*timer, str(delay)]}
                if rng.random() < 0.85
                else {"procedure": "alarm.disarm", "args": timer},
            ]
        )
        home = request.get("mutations", payment)[0]["key"].split("/")[0]
        request["id"] = rng.choice([home, home, ""])
        if rng.random() < 0.5:
            request["id"] += f"@t{self.log_time:012x}{unique}"
            request["id"] += f"{zlib.crc32(request['id'].encode()):08x}"
            request |= {"id_is_random": True, "saved_only": rng.random() < 0.25}
        else:
            request["id"] += f"order-{unique}"
        self.with_ids.append(request)
        return self.send(request)


class Run:
    def __init__(self, options, folder):
        self.options, self.folder, self.began = options, folder, time.monotonic()
        is_packed = options.packed or options.seed % 3 == 0
        self.cluster = Cluster(options.path.resolve(), folder / "live", options.port, is_packed)
        self.stopping, self.resize, self.target = threading.Event(), None, options.partitions
        self.lanes, self.client = options.lanes, None
        self.record = {"ttl_s": options.ttl, "events": [], "incidents": [], "attempts": []}
        self.record |= {"is_given_ids": bool(options.through), "ended": 0, "saved": []}
        self.record |= {
            "feed": [],
            "exports": [],
            "restores": [],
            "views": [],
            "streams": [],
            "orders": [],
            "jobs": [],
            "job_pages": [],
        }

    def note(self, *event):
        self.record["events"].append(event)
        print(time.strftime("%T"), *event, flush=True)

    def repeat(self, step, number):
        rng = random.Random(f"{self.options.seed}/{number}")
        try:
            while not self.stopping.is_set():
                step(rng)
                time.sleep(0.02)
        finally:
            self.stopping.set()

    def resize_once(self, rng):
        cluster = self.cluster
        if self.stopping.wait(rng.uniform(0, self.options.rest)):
            return None
        if self.options.lane_changes and rng.random() < self.options.lane_changes:
            self.lanes = rng.choice([n for n in range(1, 4) if n != self.lanes])
            flags = ["--dir", cluster.folder, "--lanes", self.lanes]
            time.sleep(rng.uniform(0, 4))
        else:
            self.target = rng.choice([n for n in range(1, 6) if n != self.target])
            flags = ["--dir", cluster.folder, "--partitions", self.target]
            if self.target > 2 and rng.random() < 0.25:
                flags += ["--isolate", "w0"]
        for _ in range(30):
            self.resize = cluster.spawn("resize", "resize", *flags)
            code = self.resize.wait(3 * PATIENCE_S)
            self.note("resize ended" if code else "resized", *flags[2:], f"exit {code}")
            if not code:
                self.client.sequencers = list(cluster.addresses("seq").values())
                return cluster.kill(set(cluster.by_hand) - set(cluster.addresses()))
            time.sleep(2)
        raise RuntimeError("`resize` failed 30 times in a row")

    def has_recovered(self):
        """A member that exits fails the run. It is replaced, so that the rest is still checked."""
        cluster = self.cluster
        for node in cluster.members():
            name, (host, _, port) = node["name"], node["address"].partition(":")
            if (process := cluster.by_hand.get(name)) and (process.poll() or 0) > 0:
                self.record["incidents"].append(cluster.output(f"{name}.err").splitlines()[-1])
                self.note("exited", name)
                flags = ["--host", host, "--port", port, "--dir", cluster.folder]
                del cluster.by_hand[name]
                if name not in cluster.pids():
                    cluster.by_hand[name] = cluster.spawn(name, "replace", name, *flags)
        return cluster.is_whole()

    def old_folder(self, name):
        """A name that is added again on another port is another machine, with its own copies."""
        return self.folder / "old" / f"{name}@{self.cluster.addresses().get(name)}"

    def await_stop(self):
        """Waits a while for the next change of lanes to stop the cluster."""

        def stops():
            return self.resize and self.cluster.output("resize.err").count("transactions wait") or 0

        before, end = stops(), time.monotonic() + 10
        while stops() == before and time.monotonic() < end and not self.stopping.wait(0.01):
            pass

    def fail_once(self, rng):
        cluster, zone = self.cluster, rng.randrange(3)
        fault = rng.choice(self.options.faults.split(","))
        if self.options.lane_changes and rng.random() < 0.7 * self.options.lane_changes:
            self.await_stop()
            time.sleep(rng.choice([0, 0.1, 0.5, 2]) * rng.random())
        names = [n for n in sorted(cluster.pids()) if n.endswith(f"-{zone}") and rng.random() < 0.7]
        if fault == "kill-partition":
            group = rng.choice(sorted(cluster.addresses("rep")))[:-1]
            names = [group + zone for zone in "012"]
        self.note(fault, *([] if fault in ("calm", "kill-all", "kill-resize", "cancel") else names))
        if fault == "calm":
            self.stopping.wait(10)
        elif fault == "kill-all":
            cluster.kill_all()
            cluster.up()
        elif fault == "kill-resize":
            wait_for(lambda: self.resize, "a resize").kill()
        elif fault == "cancel":
            cluster.command("resize", "--dir", cluster.folder, "--cancel")
        elif fault == "pause":
            cluster.signal(names, signal.SIGSTOP)
            time.sleep(rng.uniform(0.1, 4))
            cluster.signal(names, signal.SIGCONT)
        else:
            stopped = cluster.with_packs(names)
            cluster.kill(names)
            for name in names:
                old = self.old_folder(name)
                if fault == "wipe" or fault == "roll-back" and old.exists():
                    shutil.rmtree(cluster.folder / name, ignore_errors=True)
                    if fault == "roll-back":
                        old.rename(cluster.folder / name)
                        self.note("old folder", name)
            time.sleep(rng.uniform(0, 3))
            cluster.start(stopped)
        wait_for(self.has_recovered, f"every node to serve after {fault}")
        for name in cluster.pids():
            old = self.old_folder(name)
            if not old.exists() or rng.random() < 0.1:
                shutil.rmtree(old, ignore_errors=True)
                cluster.signal([name], signal.SIGSTOP)
                try:
                    shutil.copytree(cluster.folder / name, old)
                except OSError:  # It has just been retired.
                    shutil.rmtree(old, ignore_errors=True)
                cluster.signal([name], signal.SIGCONT)
        time.sleep(rng.uniform(0, 2))

    def export_once(self, rng):
        if export := self.cluster.export(self.folder):
            self.record["exports"].append(export)
        self.stopping.wait(rng.uniform(*self.options.export_gap))

    def epochs_by_id(self):
        return {line["id"]: line["position"]["epoch"] for line in self.record["feed"]}

    def finalise(self, rng):
        """Once, if the cluster was founded by an earlier release."""
        if not self.stopping.wait(rng.uniform(0.2, 0.5) * self.options.seconds):
            command = ("upgrade", "finalise", self.cluster.endpoint())
            wait_for(lambda: not self.cluster.command(*command, check=False).returncode, "finalise")
            self.note("finalised")
            self.stopping.wait()

    def restore(self, epoch, partitions, requests):
        copy = Cluster(self.cluster.program, self.folder / f"at-{epoch}", self.options.port + 100)
        flags = ["--at", epoch] if epoch else []
        flags += ["--partitions", partitions] if partitions else []
        with contextlib.closing(copy):
            flags += ["--from", self.folder / "backup", "--dir", copy.folder]
            reached = json.loads(copy.command("restore", *flags).stdout)["epoch"]
            copy.up()
            if self.options.traders:
                switch(copy, "enable")
            client = Client(copy)
            ran = self.epochs_by_id()
            nearest = sorted(requests, key=lambda r: abs(ran.get(r["id"], 0) - reached))[:100]
            wait_for(lambda: client.send({"keys": ["{w0}/coins"]}).get("position"), "a read")
            sample = nearest + random.sample(requests, min(500, len(requests)))
            sample = [r for r in sample if date_of(r) <= client.log_time]
            client.settle(sample, look_up=True)
            client.settle([r for r in sample if ran.get(r["id"], reached + 1) <= reached])
            restored = {"epoch": epoch or reached, "attempts": client.attempts}
            if self.options.inserters:
                restored |= Inserters(self).probe(copy, reached, is_import=False)
            self.record["restores"].append(copy.export_after_timers() | restored)
            self.note("restored", reached, partitions)
        shutil.rmtree(copy.folder)

    def import_elsewhere(self, epoch, requests):
        """Into a new cluster. The import is killed twice, and repeated once it has finished."""
        copy = Cluster(self.cluster.program, self.folder / "imported", self.options.port + 100)
        with contextlib.closing(copy):
            copy.up()
            self.deploy(copy)
            command = ("import", self.folder / f"export-{epoch}", copy.endpoint())
            for _ in range(2):
                process = copy.spawn("import", *command)
                time.sleep(random.uniform(0.1, 0.8))
                process.kill()
            copy.command(*command)
            imported = {"epoch": epoch, "attempts": []}
            if self.options.inserters:
                imported |= Inserters(self).probe(copy, epoch, is_import=True)
            copy.export_after_timers()
            copy.command(*command)
            # A missing receipt lets its repeat run, which the rows then show.
            client, ran = Client(copy), self.epochs_by_id()
            chosen = [r for r in requests if not date_of(r) and r["id"] in ran]
            chosen = sorted(chosen, key=lambda r: abs(ran[r["id"]] - epoch))[:300]
            client.settle([r for r in chosen if ran[r["id"]] > epoch], look_up=True)
            if early := [a for a in client.attempts if outcome_of(a)]:
                self.record["incidents"].append(f"the export at {epoch} knew of {early[0]}")
            client.settle([r for r in chosen if ran[r["id"]] <= epoch])
            self.record["restores"].append(copy.export_after_timers() | imported)
            self.note("imported", epoch)
        shutil.rmtree(copy.folder)

    def deploy(self, cluster):
        (self.folder / "alarm.wasm").write_bytes(alarm_module())
        examples = ["marketplace"] + ["exchange"] * bool(self.options.traders)
        modules = [ROOT / "examples" / name / f"{name}.wasm" for name in examples]
        modules += [ROOT / "tests/promises/jobs.wasm"] * bool(self.options.inserters)
        for module in (self.folder / "alarm.wasm", *modules):
            cluster.command("deploy", module, cluster.endpoint())

    def found(self):
        options, cluster = self.options, self.cluster
        text = f'id = "{secrets.token_hex(8)}"\npartitions = {options.partitions}\n'
        text += f"lanes = {options.lanes}\n[settings]\nrequest_ttl_s = {options.ttl}\n"
        text += "checkpoint_interval_s = 3\ncache_mb = 1\n" if options.seed % 2 else ""
        groups = [f"seq-{lane}" for lane in range(options.lanes)]
        groups += [f"rep-{partition}" for partition in range(options.partitions)]
        for at, name in enumerate(f"{group}-{zone}" for group in groups for zone in range(3)):
            port = options.port + 1 + 2 * at
            text += f'[[node]]\nname = "{name}"\napi = "127.0.0.1:{port}"\n'
            text += f'peer = "127.0.0.1:{port + 1}"\n'
        cluster.folder.mkdir()
        (cluster.folder / "cluster.toml").write_text(text)
        if options.founded_by:
            with contextlib.closing(
                Cluster(options.founded_by, cluster.folder, options.port)
            ) as old:
                old.up()
        cluster.up()
        self.deploy(cluster)

    def drive(self):
        options, cluster, record = self.options, self.cluster, self.record
        self.found()
        endpoint, client = cluster.endpoint(), Client(cluster, options.large_slots)
        self.client, record["attempts"] = client, client.attempts
        backup = ("backup", "--to", self.folder / "backup", endpoint)
        first = json.loads(cluster.command(*backup).stdout)["epoch"]
        reader = cluster.spawn("feed", "changes", "--json", "--from", f"{first}.0", endpoint)
        coins = [{"key": f"{{w{n}}}/coins", "put": "100"} for n in range(WALLETS)]
        client.settle([{"id": "first", "mutations": coins}])
        load = f"--players 5000 --rate {options.rate} --zipf {options.zipf}"
        load += f" --drop-rate {options.drop_rate or options.rate // 2} {options.bench}"
        # Its own check needs every replica, so it must outlast the last fault.
        load += f" --seconds {options.seconds + 15} --seed {options.seed} --json"
        bench = cluster.spawn("bench", "bench", *load.split(), endpoint)
        wait_for(lambda: "measuring" in cluster.output("bench.err"), "the benchmark")
        if options.reader_away:
            reader.send_signal(signal.SIGSTOP)
        steps = [self.resize_once, self.fail_once, self.export_once] + [client.step] * 16
        steps += [Browser(self).step] * 4 + [Watcher(self).step] * options.watchers
        steps += [self.finalise] * bool(options.founded_by)
        if options.traders:
            traders = Traders(self)
            steps += [traders.step] * options.traders + [traders.disable_payments]
        if options.inserters:
            inserters = Inserters(self)
            steps += [inserters.step] * options.inserters
            steps += [inserters.read, inserters.read, inserters.close_gate, inserters.explain]
        if options.through:
            proxies = Proxies(self, options.through == "one-address")
            client.proxies, steps = proxies.addresses, [*steps, proxies.harm]
            record["spared_proxy"] = proxies.addresses[0]
            for command in options.conform:
                ways = [random.choice(proxies.addresses[1:]), ",".join(client.sequencers)]
                steps += [Caller(self, command, endpoints).step for endpoints in ways]
        steps += Overload(self, options.overload).steps() if options.overload else []
        with ThreadPoolExecutor(len(steps)) as pool:
            jobs = [pool.submit(self.repeat, step, n) for n, step in enumerate(steps)]
            try:
                self.stopping.wait(options.seconds)
            finally:
                self.stopping.set()
                record["ended"] = time.monotonic()
        if options.overload and not any(event[0] == "relief" for event in record["events"]):
            record["incidents"].append("no overload was relieved")
        record["incidents"] += [repr(job.exception()) for job in jobs if job.exception()]
        reader.send_signal(signal.SIGCONT)
        bench.wait(2 * PATIENCE_S)
        if not re.search(r'"checked": ?true', cluster.output("bench")):
            why = re.findall(r'"problems".*?]', cluster.output("bench"))
            record["incidents"].append(f"the benchmark: {why} {cluster.output('bench.err')[-400:]}")

        # Ids without an outcome are only looked up, since a repeat would hide a loss.
        known = {a["request"].get("id") for a in client.attempts if outcome_of(a)}
        client.settle([r for r in client.with_ids if r["id"] not in known], look_up=True)
        client.settle([r for r in client.with_ids if r["id"] in known])
        cluster.export_after_timers()
        client.settle([{"id": "the-last", "mutations": [{"key": "{w0}/coins", "add": 1}]}])
        record["exports"].append(cluster.export_after_timers())
        wait_for(lambda: '"the-last"' in cluster.output("feed") or reader.poll(), "the feed")
        if reader.poll():
            raise RuntimeError(f"the feed ended: {cluster.output('feed.err')[-400:]}")
        record["feed"] = [json.loads(line) for line in cluster.output("feed").splitlines()]
        cluster.command("verify", endpoint)
        cluster.command(*backup)
        cluster.kill_all()

        checked = json.loads(cluster.command("backup", "--check", self.folder / "backup").stdout)
        if checked["gaps"] or checked["last_epoch"] < record["feed"][-1]["position"]["epoch"]:
            record["incidents"].append(f"the backup is not whole: {checked}")
        rng = random.Random(options.seed)
        self.restore(None, None, client.with_ids)
        for line in rng.sample(record["feed"], options.restores):
            self.restore(line["position"]["epoch"], rng.choice([None, 1, 2, 3]), client.with_ids)
        exports = record["exports"][:-1] * (not options.founded_by)
        for export in rng.sample(exports, min(options.restores, len(exports))):
            self.import_elsewhere(export["epoch"], client.with_ids)


def date_of(request):
    return int(request["id"][-44:-32], 16) if request.get("id_is_random") else 0


def name_of(request):
    """A write's id, or else the key that it alone writes. A read has no name."""
    return request.get("id") or request.get("mutations", [{}])[0].get("key")


def row_of(line):
    """A timer's line gives its row, and a receipt's none."""
    if line["key"]:
        return line
    if line["value"].startswith("timer "):
        _, length, rest = line["value"].split(" ", 2)
        return {"key": rest[: int(length)], "value": rest[int(length) + 1 :]}
    return None


def timers_of(export):
    rows = [row for row in export["rows"] if "/call/alarm.ring/" in row["key"]]
    return {row["key"].split("alarm.ring/")[1]: int(row["value"].split()[0]) for row in rows}


class Model:
    """The database as one map."""

    def __init__(self):
        self.rows, self.timers, self.queues = {}, {}, defaultdict(set)

    def apply(self, writes):
        for write in writes:
            key, value = write["key"], write.get("after")
            if "deposit" in write:
                value = str(int(self.rows.get(key, 0)) + write["deposit"])
            queue = self.queues[key[: key.find("/") + 1]]
            if value is None:
                self.rows.pop(key, None)
                queue.discard(key)
            else:
                self.rows[key] = value
                queue.add(key)

    def read(self, request):
        keys = sorted(key for key in request.get("keys", []) if key in self.rows)
        for page in request.get("ranges", []):
            keys = sorted(self.queues[page["prefix"]], reverse=page["reverse"])
            if after := page.get("after"):
                keys = [key for key in keys if (key < after if page["reverse"] else key > after)]
            keys = keys[: page["limit"]]
        return [{"key": key, "value": self.rows[key]} for key in keys]

    def plus(self, key, amount):
        return {key: str(int(self.rows.get(key, 0)) + amount)}

    def run(self, request, now_ms):
        """Gives the abort's code, the result and the new values. Only timers are changed."""
        match request.get("procedure"), request.get("args"):
            case "alarm.arm", [_, key, counter, delay]:
                self.timers[key] = now_ms + int(delay)
                return None, str(self.timers[key]), self.plus(counter, 1)
            case "alarm.disarm", [_, key, counter]:
                self.timers.pop(key, None)
                return None, "", self.plus(counter, 1)
            case "marketplace.transfer", [payer, payee, amount]:
                payer, payee, amount = f"{{{payer}}}/coins", f"{{{payee}}}/coins", int(amount)
                if int(self.rows.get(payer, 0)) < amount:
                    return "rejected", "", {}
                return None, "", self.plus(payer, -amount) | self.plus(payee, amount)
        if any(int(self.rows.get(c["key"], 0)) < c["at_least"] for c in request.get("checks", [])):
            return "check_failed", "", {}
        result, values = "", {}
        for change in request["mutations"]:
            if "put" in change:
                values[change["key"]] = change["put"]
            elif "delete_first" in change:
                keys = sorted(self.queues[change["key"]])[: change["delete_first"]]
                result, values = str(len(keys)), values | dict.fromkeys(keys)
            else:
                values |= self.plus(change["key"], change.get("add") or change["deposit"])
        return None, result, values

    def differences(self, export, ring_before=0):
        rows, timers = dict(self.rows), dict(self.timers)
        for key in [key for key, due in timers.items() if due < ring_before]:
            rows |= self.plus(key, 1)
            del timers[key]
        found = {row["key"]: row["value"] for row in export["rows"]}
        if len(found) != len(export["rows"]):
            yield "a key comes twice"
        for key in rows.keys() | found.keys():
            # The exchange's engine and the jobs' interpreter judge what later calls have done.
            is_theirs = OWN_KEY.match(key) or JOB_KEY.match(key)
            is_judged = not (key.startswith(TIMER_ROWS) or ring_before and is_theirs)
            if rows.get(key) != found.get(key) and is_judged:
                yield f"{key} is {found.get(key)}, not {rows.get(key)}"
        # A timer that met a dead partition has been postponed, which the feed does not show.
        failed = [row for row in export["rows"] if "partition_unavailable" in row["value"]]
        for key, due in timers_of({"rows": failed}).items():
            if timers.get(key, due) < due <= export["ended_ms"] + MAX_POSTPONED_MS:
                timers[key] = due
        if odd := timers.items() ^ timers_of(export).items():
            yield f"the timers differ: {odd}"


def judge_ids(record, attempts, outcomes, promise):
    for attempt in attempts:
        request, answer = attempt["request"], attempt["answer"]
        if not name_of(request):
            continue
        first, told, code = outcomes.get(name_of(request)), outcome_of(attempt), code_of(answer)
        # A sequencer's log time may trail the answer that it passes on.
        is_late = attempt["log_time"] + 1000 >= date_of(request) + record["ttl_s"] * 1000
        if told and told != first or code == "expired" and first:
            yield promise, f"{attempt}, but the first outcome is {first}"
        elif code in ("expired", "forgotten"):
            if not (date_of(request) and is_late):
                yield promise, f"its window has not ended: {attempt}"
        elif answer["status"] == "refused" and not answer["reason"]["retryable"]:
            yield promise, f"refused for good: {attempt}"
        elif answer["status"] == "saved" and first and first[0] > position_of(answer):
            yield "saved", f"{attempt}, but its outcome is {first}"
        elif answer["status"] in OUTCOMES and not told and first and first[0] < position_of(answer):
            yield promise, f"a look-up missed {first}: {attempt}"


def judge_times(attempts, outcomes):
    """Nothing is ordered before what was acknowledged before it was first sent."""
    events, seen = [], set()
    for attempt in sorted(attempts, key=lambda attempt: attempt["sent"]):
        name, answer = name_of(attempt["request"]), attempt["answer"]
        if "position" in answer:
            events.append((attempt["got"], "ack", position_of(answer)))
        if not name or attempt["look_up"]:
            if "position" in answer:
                events.append((attempt["sent"], "send", position_of(answer)))
        elif name in outcomes and name not in seen and answer["status"] != "refused":
            seen.add(name)
            events.append((attempt["sent"], "send", outcomes[name][0]))
    for name in outcomes.keys() - seen:
        yield "refused", f"{name} ran, though every attempt was refused"
    latest = (0, 0)
    for _, kind, position in sorted(events):
        if kind == "ack":
            latest = max(latest, position)
        elif position <= latest:
            yield "order", f"{position} was sent after {latest} had been acknowledged"


def judge(record):
    """Yields each broken promise, with the evidence."""
    attempts, feed = record["attempts"], record["feed"]
    yield from (("service", incident) for incident in record["incidents"])
    requests = {name_of(a["request"]): a["request"] for a in attempts if name_of(a["request"])}
    outcomes, lines, steps = {}, {position_of(line): line for line in feed}, []
    for attempt in attempts:
        if outcome := outcome_of(attempt):
            if name := name_of(attempt["request"]):
                outcomes.setdefault(name, outcome)
            else:
                steps.append((outcome[0], "read", attempt))
    if [position_of(line) for line in feed] != sorted(lines):
        yield "feed", "its positions do not rise"
    if (times := [line["time_ms"] for line in feed]) != sorted(times):
        yield "time", "it goes back in the feed"
    for position, line in lines.items():
        for name in requests.keys() & {line["id"], *(write["key"] for write in line["writes"])}:
            told = (position, None, line.get("result"))
            if outcomes.setdefault(name, told)[:2] != told[:2]:
                yield "feed", f"{line}, but the caller was told {outcomes[name]}"
    yield from judge_ids(record, attempts, outcomes, "ids")
    yield from judge_times(attempts, outcomes)
    if not feed:
        yield "feed", "it was not read to its end, so nothing is replayed"
        return

    steps += [(outcome[0], "write", name) for name, outcome in outcomes.items()]
    others = lines.keys() - {outcome[0] for outcome in outcomes.values()}
    steps += [(position, "other", None) for position in others]
    if len({step[0] for step in steps}) != len(steps):
        yield "order", "two transactions share a position"
    for kind in ("exports", "restores"):
        steps += [((export["epoch"], 2**64), kind, export) for export in record[kind]]
    # The feed has no aborts, so a forgotten id may have no outcome. The model must then abort it.
    forgotten = {name_of(a["request"]) for a in attempts if code_of(a["answer"]) == "forgotten"}
    saved = {name_of(a["request"]): a for a in attempts[::-1] if a["answer"]["status"] == "saved"}
    steps += [(position_of(saved[n]["answer"]), "saved", n) for n in saved.keys() - outcomes.keys()]
    model = Model()
    for position, kind, subject in sorted(steps, key=lambda step: step[0]):
        if kind == "saved":
            if subject not in forgotten or not model.run(requests[subject], 0)[0]:
                yield kind, f"it never ran: {saved[subject]}"
            continue
        line, values = lines.get(position, {}), None
        if kind == "read":
            if (rows := model.read(subject["request"])) != subject["answer"].get("rows", []):
                yield "reads", f"{subject}, not {rows}"
        elif kind == "exports":
            yield from ((kind, f"at {position[0]}, {text}") for text in model.differences(subject))
        elif kind == "restores":
            for text in model.differences(subject, feed[-1]["time_ms"] + FAR_MS / 2):
                yield kind, f"at {position[0]}, {text}"
            kept = {name: outcome for name, outcome in outcomes.items() if outcome[0] < position}
            yield from judge_ids(record, subject["attempts"], kept, "restored ids")
        elif kind == "write":
            code, result, values = model.run(requests[subject], line.get("time_ms", 0))
            if outcomes[subject][1:] not in ((code, result), (code, None)):
                yield "outcomes", f"{requests[subject]}: {outcomes[subject]}, not {code, result}"
            outcomes[subject] = (position, code, result)
            if not code and not line:
                yield "feed", f"it lacks {subject} at {position}"
                model.apply({"key": key, "after": value} for key, value in values.items())
            # A proxy or a client gives a write without an id one of its own.
            fields = ("id", "args")[record["is_given_ids"] and "id" not in requests[subject] :]
            if line and any(line.get(f) != requests[subject].get(f) for f in fields):
                yield "feed", f"{line} is not {requests[subject]}"
        elif line.get("timer") and line["procedure"] == "alarm.ring":
            values = model.plus(line["args"][0], 1)
            if model.timers.pop(line["args"][0], 2**64) > line["time_ms"]:
                yield "timers", f"it ran early, twice or after it was cancelled: {line}"
        elif not all(BENCHMARK_KEY.match(write["key"]) for write in line["writes"]):
            yield "feed", f"nobody sent {line}"
        if line:
            if any(w["before"] != model.rows.get(w["key"]) for w in line["writes"] if "after" in w):
                yield "feed", f"a value before is wrong in {line}"
            model.apply(line["writes"])
            if values not in (None, {w["key"]: model.rows.get(w["key"]) for w in line["writes"]}):
                yield "feed", f"{line} should write {values}"
    yield from judge_saved(record)
    yield from judge_views(record)
    yield from judge_watches(record)
    yield from judge_exchange(record)
    yield from judge_inserts(record)


def doctored(record):
    """Yields copies of the record, each with one lie and the promise that it breaks."""

    def edit(part, suits, change):
        items = record[part]
        at = max(at for at, item in enumerate(items) if suits(item))
        return record | {part: items[:at] + change(items[at]) + items[at + 1 :]}

    def answer(suits, **fields):
        return edit("attempts", suits, lambda a: [a | {"answer": a["answer"] | fields}])

    def without(part, text):
        def drop(export):
            row = next(row for row in export["rows"] if text in row["key"])
            return [export | {"rows": [other for other in export["rows"] if other is not row]}]

        return edit(part, lambda export: any(text in row["key"] for row in export["rows"]), drop)

    def postpone(export):
        late = {"value": f"{export['ended_ms'] + 2 * FAR_MS:.0f} 1 partition_unavailable"}
        rows = [row | late if "/call/alarm" in row["key"] else row for row in export["rows"]]
        return [export | {"rows": rows}]

    def again(line):
        return [line, line | {"position": line["position"] | {"index": 2**40}}]

    def is_found(attempt):
        """An abort may be known from this look-up alone, so that nothing else contradicts it."""
        return attempt["answer"].get("found", {}).get("status") == "committed"

    def is_payment(line):
        return len(line["writes"]) == 3 and any(w["key"][:2] == "{f" for w in line["writes"])

    def is_nameless(attempt):
        return outcome_of(attempt) and attempt["request"].keys() == {"mutations"}

    def forget(restore):
        attempts = [a | {"answer": a["answer"] | {"found": None}} for a in restore["attempts"]]
        return [restore | {"attempts": attempts}]

    def lose(attempt):
        lost = attempt | {"request": {"id": "lost", "mutations": [{"key": "{w0}/x", "add": 1}]}}
        return [lost, lost | {"answer": {"status": "unknown", "reason": {"code": "forgotten"}}}]

    early, expired = {"epoch": 1, "index": 0}, {"code": "expired"}
    yield "ids", answer(is_found, found=None)
    yield "ids", answer(is_found, found=None, status="refused", reason=expired)
    yield "saved", answer(lambda a: a["answer"]["status"] == "saved", position=early)
    yield "saved", edit("attempts", lambda a: a["answer"]["status"] == "saved", lose)
    yield "refused", answer(is_nameless, status="refused", reason={"retryable": True})
    yield "order", answer(lambda a: "rows" in a["answer"], position=early)
    yield "reads", answer(lambda a: "rows" in a["answer"] and "ranges" in a["request"], rows=[])
    yield "outcomes", answer(is_nameless, result="1")
    yield "feed", edit("feed", is_payment, lambda line: [])
    yield "feed", edit("feed", is_payment, lambda line: [line, line])
    yield "feed", edit("feed", is_payment, again)
    yield "feed", edit("feed", is_payment, lambda line: [line | {"writes": line["writes"][1:]}])
    yield "time", edit("feed", is_payment, lambda line: [line | {"time_ms": 1}])
    yield "timers", edit("feed", lambda line: line.get("procedure") == "alarm.ring", again)
    for part in ("exports", "restores"):
        yield part, without(part, "/sum")
        yield part, without(part, "/call/alarm")
        yield part, edit(part, timers_of, postpone)
    yield "restored ids", edit("restores", lambda r: any(map(is_found, r["attempts"])), forget)
    # A cluster serves no read of bounded age until it is upgraded, which may be too late.
    if record["views"] or not any(event[0] == "finalised" for event in record["events"]):
        yield from doctored_views(record)
    if record["orders"]:
        yield from doctored_exchange(record)
    if record["jobs"]:
        yield from doctored_inserts(record)
    if record["streams"]:
        yield from doctored_watches(record)


def passes(record):
    counts = Counter(event[0] for event in record["events"])
    counts.update(a["answer"]["status"] for a in record["attempts"])
    counts.update(code for a in record["attempts"] if (code := code_of(a["answer"])))
    parts = ("attempts", "feed", "exports", "views", "orders", "jobs", "job_pages")
    counts.update({part: len(record[part]) for part in parts})
    counts["keyed timers"] = sum(line.get("procedure") == "jobs.ring" for line in record["feed"])
    for update in (it for stream in record["streams"] for it in stream["updates"]):
        counts["watch: " + next(filter(update.get, ("ended", "stale", "fresh")), "change")] += 1
    print(dict(counts), "timers:", sum("timer" in line for line in record["feed"]), flush=True)
    times = sorted(a["got"] for a in record["attempts"] if outcome_of(a))
    pause_s = max((b - a for a, b in itertools.pairwise(times) if b < record["ended"]), default=0)
    print(f"under load, at most {pause_s:.1f} s passed without an outcome")
    broken = Counter()
    for promise, evidence in judge(record):
        broken[promise] += 1
        if broken[promise] <= 4:
            print(f"BROKEN, {promise}: {evidence[:900]}")
    if broken:
        print("FAILED:", dict(broken))
        return False
    judges = {"bounded reads": judge_views, "watches": judge_watches, "sent calls": judge_exchange}
    judges |= dict.fromkeys(("inserts", "keyed timers"), judge_inserts)
    caught = [
        any(found == lie for found, _ in judges.get(lie, judge)(copy))
        for lie, copy in doctored(record)
    ]
    print(f"every promise held, and {sum(caught)} of {len(caught)} doctored records were rejected")
    if not all(caught):
        print("not rejected, counting from 0:", [at for at, it in enumerate(caught) if not it])
    return all(caught)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("action", choices=["run", "check"])
    parser.add_argument("path", type=Path, help="the program to run, or the record to check")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6))
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--partitions", type=int, default=2)
    parser.add_argument("--lanes", type=int, default=2)
    parser.add_argument("--rate", type=int, default=400, help="the benchmark's trades a second")
    parser.add_argument("--zipf", type=float, default=0.5, help="their skew")
    parser.add_argument("--drop-rate", type=int, help="its claims a second; by default half that")
    parser.add_argument("--bench", default="", help="more of its flags")
    parser.add_argument("--lane-changes", type=float, default=0, help="their share of the resizes")
    parser.add_argument("--rest", type=float, default=0, help="the most seconds between resizes")
    parser.add_argument("--overload", type=int, help="overload a partition, anew after so many s")
    parser.add_argument(
        "--watchers", type=int, default=0, help="connections, of about 25 watches each"
    )
    parser.add_argument(
        "--through",
        choices=["proxies", "one-address"],
        help="call through proxies that fail. With one-address, those reach only a balancer (root)",
    )
    parser.add_argument("--traders", type=int, default=0, help="callers of the example exchange")
    parser.add_argument("--inserters", type=int, default=0, help="callers of jobs.ts")
    parser.add_argument(
        "--conform",
        action="append",
        default=[],
        help="with --through: a client's `conform` command, to pay through a proxy and directly",
    )
    parser.add_argument("--founded-by", help="the last release's program: upgrade under the load")
    parser.add_argument("--export-gap", type=float, nargs=2, default=[2, 8], help="in seconds")
    parser.add_argument("--ttl", type=int, default=600, help="a dated id's window, in seconds")
    parser.add_argument("--restores", type=int, default=3, help="how many, to random epochs")
    parser.add_argument(
        "--faults",
        default="kill,pause,wipe,roll-back,kill-all,kill-resize",
        help="there are also kill-partition, cancel and calm",
    )
    parser.add_argument("--packed", action="store_true", help="as every third seed is")
    parser.add_argument("--large-slots", action="store_true", help="grow three slots to many pages")
    parser.add_argument("--reader-away", action="store_true", help="read the feed only at the end")
    parser.add_argument("--port", type=int, default=12000, help="the first of 200")
    options = parser.parse_args()
    if options.action == "check":
        return passes(json.loads(options.path.read_text()))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder = Path(tempfile.mkdtemp(prefix=f"resizes-{options.seed}-"))
    print(options, "in", folder, flush=True)
    run = Run(options, folder)
    with contextlib.closing(run.cluster):
        try:
            run.drive()
        except (TimeoutError, RuntimeError, subprocess.TimeoutExpired) as error:
            run.record["incidents"].append(str(error))
    for log in [*folder.glob("*.err"), *folder.glob("*/logs/*")]:
        if alarm := re.search("panicked|took other row sets", log.read_text()):
            run.record["incidents"].append(f"`{alarm[0]}` in {log}")
    (folder / "record.json").write_text(json.dumps(run.record))
    if passed := passes(run.record):
        shutil.rmtree(folder)
    return passed


if __name__ == "__main__":
    sys.exit(not main())
