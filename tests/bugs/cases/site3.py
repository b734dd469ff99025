"""A secure cluster on three "hosts" (folders and loopback addresses), laid out as docs/deploying.md
says.
"""

import atexit
import glob
import http.client
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import tempfile
import tomllib

from common import BINARY, PORT, say, until

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]


class Site:
    def __init__(self, *plan, program=BINARY, settings="", port=PORT, before=lambda site: None):
        self.top, self.program, self.processes, self.env_of = (
            tempfile.mkdtemp(prefix="site-"),
            program,
            {},
            {},
        )
        self.desk, self.id, self.token, self.others = self.top + "/desk", None, None, []
        atexit.register(self.close)
        os.mkdir(self.desk)
        self.endpoint = ",".join(f"{host}:{port}" for host in HOSTS)
        self.must("plan", "--port", port, *plan, *HOSTS)
        self.must("certs")
        self.token = open(self.desk + "/certs/root.token").read().strip()
        self.set(settings, self.desk + "/cluster.toml")
        file = tomllib.load(open(self.desk + "/cluster.toml", "rb"))
        self.id, self.api = file["id"], {node["name"]: node["api"] for node in file["node"]}
        self.names = list(self.api)
        for host in HOSTS:
            os.makedirs(self.etc(host) + "/certs")
            os.makedirs(self.var(host))
            self.copy(
                host,
                "cluster.toml",
                "certs/ca.pem",
                "certs/root.hash",
                *(f"certs/{n}.pem" for n in self.on(host)),
            )
        before(self)
        self.start(*self.names)
        if "\n  init " in self.must("--help"):
            assert until(
                lambda: (
                    not self.run(
                        "init",
                        *(
                            ["--cluster", "cluster.toml"]
                            * ("--cluster" in self.must("init", "--help"))
                        ),
                    ).returncode
                ),
                30,
            )
            for host in HOSTS:
                self.copy(host, "cluster.toml")
        assert self.ready(), "the cluster did not start"

    def set(self, settings, path):
        text = open(path).read()
        if "[settings]" not in text:
            text = text.replace("[[node]]", "[settings]\n\n[[node]]", 1)
        for line in settings.splitlines():
            text = re.sub(rf"(?m)^{line.split()[0]} = .*\n", "", text)
            text = text.replace("[settings]\n", f"[settings]\n{line}\n") if "=" in line else text
        open(path, "w").write(text)

    def host(self, name):
        return self.api[name].split(":")[0]

    def on(self, host):
        return [n for n in self.names if self.host(n) == host]

    def etc(self, host):
        return f"{self.top}/{host}/etc"

    def var(self, host):
        return f"{self.top}/{host}/var"

    def folder(self, name):
        return f"{self.var(self.host(name))}/{name}"

    def runs(self, name):
        return name in self.processes and self.processes[name].poll() is None

    def log(self, name, lines=5):
        return "".join(open(f"{self.top}/{name}.log").readlines()[-lines:])

    def copy(self, host, *files):
        for file in files:
            shutil.copy(f"{self.desk}/{file}", f"{self.etc(host)}/{file}")

    def env(self, token=None):
        return (
            {
                "LOCKSTEP_ENDPOINT": self.endpoint,
                "LOCKSTEP_CA": self.desk + "/certs/ca.pem",
                "LOCKSTEP_TOKEN": token or self.token,
            }
            if self.token
            else {}
        )

    def run(self, *words, token=None, seconds=90, program=None):
        try:
            return subprocess.run(
                [program or self.program, *map(str, words)],
                env=self.env(token),
                cwd=self.desk,
                text=True,
                timeout=seconds,
                stdin=subprocess.DEVNULL,
                capture_output=True,
            )
        except subprocess.TimeoutExpired as late:
            return subprocess.CompletedProcess(
                words, 124, (late.stdout or b"").decode(), (late.stderr or b"").decode()
            )

    def must(self, *words, **options):
        done = self.run(*words, **options)
        assert not done.returncode, f"{words}: {done.stdout}{done.stderr}"
        return done.stdout.strip()

    def show(self, *words, **options):
        done = self.run(*words, **options)
        say("$ lockstep", *words, f"-> {done.returncode}\n{(done.stdout + done.stderr).strip()}")
        return done

    def flags(self, host):
        return ["--cluster", self.etc(host) + "/cluster.toml", "--dir", self.var(host)]

    def start(self, *names, more=()):
        for name in names:
            assert not self.runs(name), name
            log = open(f"{self.top}/{name}.log", "a")
            self.processes[name] = subprocess.Popen(
                [self.program, "node", "--name", name, *self.flags(self.host(name)), *more],
                env=self.env_of.get(name, {}),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def stop(self, *names, how=signal.SIGTERM):
        victims = [self.processes.pop(n) for n in names if n in self.processes]
        for process in victims:
            process.send_signal(how)
        for process in victims:
            process.wait()

    def begin(self, *words, program=BINARY):
        """Starts a command. `.said()` gives its output so far."""
        path = f"{self.top}/command-{len(self.others)}.log"
        log = open(path, "w")
        process = subprocess.Popen(
            [program, *map(str, words)], env=self.env(), stdout=log, stderr=log
        )
        process.said = lambda: open(path).read()
        self.others.append(process)
        return process

    def replace(self, name, *more):
        """Gives the name to a new folder on the same host."""
        host = self.host(name)
        self.stop(name)
        shutil.rmtree(self.folder(name))
        words = ["replace", name, "--host", host, *self.flags(host), *more]
        self.processes[name] = self.begin(*words, program=self.program)
        assert until(lambda: not self.run("verify").returncode, 30) and self.runs(name)

    def edit(self, host, change):
        """Changes the text of a host's cluster file."""
        path = self.etc(host) + "/cluster.toml"
        open(path + ".new", "w").write(change(open(path).read()))
        os.rename(path + ".new", path)

    def begin_migration(self, host, old_program, seconds=40, *more):
        flags = [*self.flags(host), "--old", old_program, "--timeout", seconds, *more]
        return self.begin("migrate", *flags)

    def migrate(self, old_program, seconds=40):
        """Runs the command on all hosts at once, and gives each one's exit code and output."""
        all = [self.begin_migration(host, old_program, seconds) for host in HOSTS]
        return [(process.wait(), process.said()) for process in all]

    def value(self, key, seconds=20):
        """Waits until the key can be read."""
        return until(lambda: self.ask("seq-0-0", f"/v1/keys/{key}").get("value"), seconds)

    def link(self, name, patience=5):
        path = self.desk + "/certs/ca.pem"
        if getattr(self, "trust", (None,))[0] != (pem := open(path).read()):
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.load_verify_locations(cadata=pem)
            self.trust = (pem, context)
        return http.client.HTTPSConnection(self.api[name], timeout=patience, context=self.trust[1])

    def ask(self, name, path, body=None, token=None, patience=5, raw=False, link=None):
        own = link or self.link(name, patience)
        try:
            own.request(
                "POST" if body else "GET",
                path,
                body and json.dumps(body),
                {"Authorization": f"Bearer {token or self.token}"},
            )
            reply = own.getresponse()
            text = reply.read().decode()
            return (
                text
                if raw
                else json.loads(text) | {"_time": int(reply.getheader("lockstep-log-time-ms") or 0)}
            )
        except ConnectionRefusedError:
            own.close()
            return "" if raw else {"status": "refused", "reason": {"code": "unreachable"}}
        except (OSError, http.client.HTTPException, ValueError) as error:
            own.close()
            return (
                ""
                if raw
                else {"status": "unknown", "reason": {"code": "broken", "message": str(error)}}
            )
        finally:
            link or own.close()

    def status(self, name):
        return self.ask(name, "/v1/status", patience=2)

    def ready(self, *names, seconds=40):
        return until(
            lambda: all(self.status(n).get("serving") for n in names or self.names), seconds
        )

    def forget_notes(self, name=""):
        """What a reboot does to a sequencer's note in shared memory."""
        for note in glob.glob(f"/dev/shm/lockstep-{self.id}-{name}*"):
            shutil.rmtree(note) if os.path.isdir(note) else os.remove(note)

    def close(self):
        for process in self.others:
            process.kill()
            process.wait()
        self.stop(*list(self.processes), how=signal.SIGKILL)
        self.id and self.forget_notes()
        if os.environ.get("KEEP_LOGS"):
            os.makedirs(os.environ["KEEP_LOGS"], exist_ok=True)
            for log in glob.glob(f"{self.top}/*.log"):
                shutil.copy(log, os.environ["KEEP_LOGS"])
        shutil.rmtree(self.top, ignore_errors=True)
