"""A cluster run node by node, as on real hosts: each node has a `machine`, with its own folder and
cluster file.
"""

import atexit
import glob
import http.client
import json
import os
import secrets
import shutil
import signal
import subprocess
import tempfile

from common import BINARY, PORT, SRC, until, word

PREVIOUS = SRC + "/target/release/lockstep-format-18"


def group(role, *numbers):
    return [f"{role}-{n}-{z}" for n in numbers for z in range(3)]


def ask(port, path, body=None, patience=5, headers=None):
    if headers is None:
        headers = {}
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=patience)
    try:
        link.request("POST" if body else "GET", path, body and json.dumps(body), headers)
        reply = link.getresponse()
        return json.loads(reply.read()) | {
            "_time": int(reply.getheader("lockstep-log-time-ms") or 0),
            "_mark": reply.getheader("lockstep-history") or "",
        }
    except ConnectionRefusedError:
        return {"status": "refused", "reason": {"code": "unreachable"}}
    except (OSError, http.client.HTTPException, ValueError):
        return {"status": "unknown", "reason": {"code": "broken"}}
    finally:
        link.close()


class Hosts:
    def __init__(self, partitions, lanes, settings="", span=100, program=BINARY):
        self.dir, self.id = tempfile.mkdtemp(prefix="hosts-"), secrets.token_hex(8)
        self.free = list(range(PORT, PORT + span, 2))
        self.ports, self.homes, self.processes, self.others, self.count = {}, {}, {}, [], 0
        # The operator's, the nodes' usual one, and those of the nodes that have another.
        self.program, self.usual, self.programs = program, program, {}
        atexit.register(self.close)
        names = group("seq", *range(lanes)) + group("rep", *range(partitions))
        self.file = (
            f'id = "{self.id}"\npartitions = {partitions}\nlanes = {lanes}\n[settings]\n'
            f"{settings}\n"
        )
        for name in names:
            self.new_machine(name)
            self.file += (
                f'[[node]]\nname = "{name}"\napi = "127.0.0.1:{self.ports[name]}"\n'
                f'peer = "127.0.0.1:{self.ports[name] + 1}"\n'
            )
        for name in names:
            self.give_file(name)
        self.start(*names)
        open(f"{self.dir}/cluster.toml", "w").write(self.file)
        assert until(
            lambda: (
                not self.run("init", "--cluster", f"{self.dir}/cluster.toml").returncode
                or "founding" in open(f"{self.dir}/cluster.toml").read()
            ),
            30,
        )
        self.file = open(f"{self.dir}/cluster.toml").read()
        for name in names:
            self.give_file(name)
        assert self.ready(*names), "the cluster did not start"

    def new_machine(self, name):
        self.count += 1
        if name in self.ports:
            self.free.append(self.ports[name])
        self.ports[name], self.homes[name] = self.free.pop(0), f"{self.dir}/m{self.count}"
        os.makedirs(self.homes[name])

    def give_file(self, name):
        open(f"{self.homes[name]}/new.toml", "w").write(self.file)
        os.rename(f"{self.homes[name]}/new.toml", f"{self.homes[name]}/cluster.toml")

    def folder(self, name):
        return f"{self.homes[name]}/{name}"

    def endpoint(self):
        return ",".join(f"127.0.0.1:{self.ports[n]}" for n in group("seq", 0))

    def run(self, *words, seconds=120):
        try:
            return subprocess.run(
                [self.program, *map(str, words), "--endpoint", self.endpoint()],
                text=True,
                timeout=seconds,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                cwd=self.dir,
            )
        except subprocess.TimeoutExpired as late:
            return subprocess.CompletedProcess(words, 124, (late.stdout or b"").decode())

    def begin(self, *words):
        """Starts a command. `.said()` gives its output so far."""
        self.count += 1
        path = f"{self.dir}/command-{self.count}.log"
        log = open(path, "w")
        process = subprocess.Popen(
            [self.program, *map(str, words), "--endpoint", self.endpoint()],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
        )
        process.said = lambda: open(path).read()
        self.others.append(process)
        return process

    def spawn(self, name, *words):
        assert not self.runs(name), name
        log = open(f"{self.dir}/{name}.log", "a")
        print("-----", *words, file=log, flush=True)
        self.processes[name] = subprocess.Popen(
            [self.programs.get(name, self.usual), *map(str, words), "--dir", self.homes[name]],
            stdout=log,
            stderr=log,
        )

    def runs(self, name):
        return name in self.processes and self.processes[name].poll() is None

    def log(self, name, lines=5):
        return "".join(open(f"{self.dir}/{name}.log").readlines()[-lines:])

    def start(self, *names):
        for name in names:
            self.spawn(name, "node", "--name", name)

    def join(self, *names, fresh=True):
        for name in names:
            if fresh or name not in self.homes:
                self.new_machine(name)
            self.spawn(
                name,
                "join",
                name,
                "--endpoint",
                self.endpoint(),
                "--host",
                "127.0.0.1",
                "--port",
                self.ports[name],
            )

    def replace(self, name, *flags, fresh=True):
        if fresh:
            self.new_machine(name)
            self.give_file(name)
            self.forget_notes(name)
        self.spawn(name, "replace", name, "--host", "127.0.0.1", "--port", self.ports[name], *flags)

    def kill(self, *names, how=signal.SIGKILL):
        victims = [self.processes.pop(n) for n in names if n in self.processes]
        for process in victims:
            process.send_signal(how)
        for process in victims:
            process.wait()

    def signal(self, how, *names):
        for name in names:
            self.processes[name].send_signal(how)

    def forget_notes(self, *names):
        """What a reboot does to a sequencer's note in shared memory."""
        for name in names:
            for note in glob.glob(f"/dev/shm/lockstep-{self.id}-{name}*"):
                shutil.rmtree(note) if os.path.isdir(note) else os.remove(note)

    def erase(self, *names):
        for name in names:
            shutil.rmtree(self.folder(name), ignore_errors=True)

    def status(self, name):
        return ask(self.ports[name], "/v1/status", patience=2)

    def ready(self, *names, seconds=60):
        return until(lambda: all(self.status(n).get("serving") for n in names), seconds)

    def resize(self, *flags, joining=(), fresh=True, seconds=120):
        command = self.begin("resize", *flags)
        if joining:
            assert until(lambda: "waiting for" in command.said(), 30), command.said()
            self.join(*joining, fresh=fresh)
        assert until(lambda: command.poll() is not None, seconds) and command.returncode == 0, (
            command.said()
        )
        return command.said()

    def write(self, node="seq-0-0", key="{a}/n"):
        return word(
            ask(
                self.ports[node],
                "/v1/update",
                {"mutations": [{"key": key, "add": 1}], "timeout_ms": 1000},
            )
        )

    def close(self):
        for process in self.others:
            process.kill()
            process.wait()
        self.kill(*list(self.processes))
        self.forget_notes("")
        if os.environ.get("KEEP_LOGS"):
            os.makedirs(os.environ["KEEP_LOGS"], exist_ok=True)
            for log in glob.glob(f"{self.dir}/*.log"):
                shutil.copy(log, os.environ["KEEP_LOGS"])
        shutil.rmtree(self.dir, ignore_errors=True)
