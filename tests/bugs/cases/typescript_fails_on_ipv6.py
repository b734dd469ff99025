"""The TypeScript client cannot reach a cluster whose nodes have IPv6 addresses.

The three other clients commit there. CONTROL=1 uses IPv4.
"""

import json
import os
import shlex
import subprocess

from client_drivers import COMMANDS, brief
from common import CONTROL, PORT, Cluster, conclude, lockstep, until

HOST = "127.0.0.1" if CONTROL else "[::1]"


def succeeds(*arguments):
    return not lockstep(*arguments, "--endpoint", f"{HOST}:{PORT}", check=False).returncode


class OnHost(Cluster):
    def start(self, *names):
        text = open(f"{self.dir}/cluster.toml").read()
        with open(f"{self.dir}/cluster.toml", "w") as file:
            file.write(text.replace("127.0.0.1", HOST))
        super().start(*names)

    def found(self):
        assert until(lambda: succeeds("init", "--cluster", f"{self.dir}/cluster.toml"), 20)

    def ready(self, *_):
        return succeeds("status", "--wait")


def pay(language):
    command = shlex.split(os.environ.get(f"CONFORM_{language.upper()}", COMMANDS[language]))
    request = {"op": "update", "mutations": [["add", "{ann}", 1]], "timeout_ms": 5000}
    done = subprocess.run(
        [*command, f"{HOST}:{PORT}"],
        input=json.dumps([request]) + "\n",
        capture_output=True,
        text=True,
        env={**os.environ, "PYTHONPATH": "clients/python/src"},
    )
    greeting, *answers = map(json.loads, done.stdout.splitlines())
    return greeting.get("error") or brief(answers[0][0])


OnHost()
answers = {language: pay(language) for language in COMMANDS}
conclude(set(answers.values()) != {"committed"}, str(answers))
