"""Drives the clients through their `conform` programs, which clients/README.md describes.

Run from the project's root, after `make test-clients`. CONFORM_GO and the like name other programs.
"""

import atexit
import json
import os
import shlex
import subprocess

from common import BINARY, PORT, Cluster

CONTROL = os.environ.get("CONTROL") == "1"
COMMANDS = {
    "go": "target/go/conform",
    "python": "target/python/bin/python clients/python/tests/conform.py",
    "typescript": "node clients/typescript/dist/test/conform.js",
    "rust": "target/release/examples/conform",
}
THIN = {
    "java": "java -XX:TieredStopAtLevel=1 -XX:+UseSerialGC"
    " -cp target/java/lockstep-client.jar:target/java/conform lockstep.client.Conform",
    "csharp": "tools/dotnet target/csharp/bin/Conform/release/Conform.dll",
}


def conform(language):
    return shlex.split(os.environ.get(f"CONFORM_{language.upper()}", (COMMANDS | THIN)[language]))


class Driver:
    def __init__(self, language, port=PORT, host="127.0.0.1", **env):
        self.process = subprocess.Popen(
            [*conform(language), f"{host}:{port}"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            env={**os.environ, "PYTHONPATH": "clients/python/src", **env},
        )
        atexit.register(self.close)
        greeting = self.answers()
        assert greeting == {}, greeting

    def post(self, *requests):
        line = json.dumps([{"timeout_ms": 5000, **request} for request in requests])
        print(line, file=self.process.stdin, flush=True)

    def answers(self):
        return json.loads(self.process.stdout.readline())

    def send(self, **request):
        self.post(request)
        return self.answers()[0]

    def pay(self, key, **options):
        return self.send(op="update", mutations=[["add", key, 1]], **options)

    def peers(self):
        """The ports to which it has connections."""
        lines = subprocess.check_output(["ss", "-Htnp"], text=True).splitlines()
        own = [it for it in lines if f"pid={self.process.pid}," in it]
        return {int(it.split()[4].split(":")[-1]) for it in own}

    def close(self):
        self.process.kill()
        self.process.wait()


class EditedCluster(Cluster):
    """A cluster with settings, or with some nodes' API on other ports."""

    def __init__(self, *shape, settings="", moved=None, **named):
        self.edits = settings, moved or {}
        super().__init__(*shape, **named)

    def start(self, *names):
        if self.edits:
            (settings, moved), self.edits = self.edits, None
            with open(f"{self.dir}/cluster.toml") as file:
                text = file.read()
            for name, port in moved.items():
                text = text.replace(f':{self.ports[name]}"', f':{port}"')
                self.ports[name] = port
            with open(f"{self.dir}/cluster.toml", "w") as file:
                file.write(f"{text}[settings]\n{settings}\n")
        super().start(*names)


def brief(answer):
    return ":".join(filter(None, [answer["status"], answer.get("code")]))


def command(*arguments, port=PORT, **named):
    arguments = [BINARY, *arguments, "--endpoint", f"127.0.0.1:{port}"]
    return subprocess.run(arguments, capture_output=True, text=True, check=False, **named)
