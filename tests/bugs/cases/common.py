"""What the scripts of this folder add to the harness. A script whose set-up fails exits with 2."""

import atexit
import base64
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback

HERE = os.path.dirname(os.path.abspath(__file__))
SRC = os.path.abspath(HERE + "/../../..")
sys.path += [SRC + "/tests/bugs", SRC + "/clients/python/src"]
sys.dont_write_bytecode = True
os.environ.setdefault("GRPC_VERBOSITY", "NONE")

import harness  # noqa: E402

BINARY, PORT, word = harness.BINARY, harness.PORT, harness.word
CONTROL = os.environ.get("CONTROL") == "1"
BEGAN = time.time()


def failed_set_up(*error):
    traceback.print_exception(*error)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = failed_set_up


def conclude(showed, text):
    harness.conclude(bool(showed), text)


def old(commit):
    """The program of an earlier release, which tools/old-programs builds."""
    return f"{SRC}/target/old/{commit}/lockstep"


def say(*words):
    print(f"{time.time() - BEGAN:6.1f}", *words, flush=True)


def until(condition, seconds):
    end = time.time() + seconds
    while not (value := condition()) and time.time() < end:
        time.sleep(0.1)
    return value


def noise(size):
    return base64.b64encode(os.urandom(size * 3 // 4)).decode()


def scratch():
    folder = tempfile.mkdtemp(prefix="repro-")
    atexit.register(shutil.rmtree, folder, True)
    return folder


def lockstep(*arguments, env=None, check=True, seconds=90):
    done = subprocess.run(
        [BINARY, *arguments], env=env or {}, capture_output=True, text=True, timeout=seconds
    )
    assert not (check and done.returncode), f"{arguments}: {done.stdout}{done.stderr}"
    return done


def deploy(cluster, name):
    with open(f"{HERE}/{name}.wasm", "rb") as file:
        assert cluster.send("PUT", f"/v1/modules/{name}", file.read())["status"] == "committed"


class Cluster(harness.Cluster):
    """`settings` are lines for the cluster file."""

    def __init__(self, *arguments, settings="", **named):
        self.settings = settings
        super().__init__(*arguments, **named)

    def start(self, *names):
        if self.settings:
            with open(f"{self.dir}/cluster.toml", "a") as file:
                file.write(f"[settings]\n{self.settings}\n")
            self.settings = ""
        super().start(*names)

    def signal(self, number, *names):
        for name in names:
            self.processes[name].send_signal(number)

    def command(self, *arguments, **named):
        return subprocess.run(
            [BINARY, *arguments, "--endpoint", f"127.0.0.1:{PORT}"], capture_output=True, **named
        )

    def update(self, mutations, **more):
        return self.send(
            "POST", "/v1/update", {"mutations": mutations, "timeout_ms": 10000, **more}
        )

    def exited(self):
        return {
            name: self.log(name)[-300:]
            for name, it in self.processes.items()
            if it.poll() is not None
        }

    def log(self, name):
        return open(f"{self.dir}/{name}.log").read()

    def notes(self, name):
        return self.send("GET", "/v1/status", node=name, patience=2).get("notes")
