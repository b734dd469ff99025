"""One sequencer hears the other sequencers late, and its replicas and callers on time.

It is also the first to answer a command. `config` then shows an old version, and `backup --stop`
says that no backup is running, while one goes on. With CASE=marks it hears only the epoch leader
late, and its answers come with history marks of earlier epochs. CONTROL=1 makes it hear on time.
"""

import json
import os
import subprocess
import time

from common import BINARY, CONTROL, Cluster, conclude, scratch, until
from delays import delays_s, detour
from hosts import ask

LATE, MARKS = "seq-0-2", os.environ.get("CASE") == "marks"
OTHERS = ["seq-0-0", "seq-0-1"]


class Detoured(Cluster):
    def spawn(self, name, *arguments):
        text, detours = open(f"{self.dir}/cluster.toml").read(), []
        if name == LATE:
            for it in OTHERS:
                detours += [(self.ports[it] + 1, "none", it), (self.ports[it], "none", "api")]
        elif name in OTHERS:
            detours = [(self.ports[LATE] + 1, name, "none")]
        for port, there, back in detours:
            text = text.replace(f'"127.0.0.1:{port}"', detour(port, there, back))
        with open(f"{self.dir}/{name}.toml", "w") as file:
            file.write(text)
        super().spawn(name, *arguments, "--cluster", f"{self.dir}/{name}.toml")


def command(through, *words):
    endpoint = f"127.0.0.1:{cluster.ports[through]}"
    return [BINARY, *words, "--json", "--endpoint", endpoint]


def run(through, *words):
    return json.loads(subprocess.check_output(command(through, *words), timeout=90))


cluster = Detoured()
if not CONTROL:
    # What each of the others sends to it, and their answers to the commands that it has sent there.
    delays_s.update(dict.fromkeys(OTHERS, 1.5), api=0.2)
time.sleep(3)
assert cluster.ready(*cluster.sequencers)
wrong = []
if MARKS:
    for name in OTHERS:
        leads = cluster.send("GET", "/v1/status", node=name)["epoch_leader"]
        delays_s[name] = 0.3 if leads and not CONTROL else 0
    time.sleep(2)
    write = {"mutations": [{"key": "coins", "add": 1}], "timeout_ms": 10000}
    answers = [ask(cluster.ports[LATE], "/v1/update", write, patience=15) for _ in range(20)]
    marked = [it for it in answers if it["status"] == "committed" and it["_mark"]]
    assert len(marked) >= 10, answers
    for answer in marked:
        if int(answer["_mark"][:16], 16) < answer["position"]["epoch"]:
            wrong.append(f"{answer['position']} has the mark {answer['_mark'][:16]}")
else:
    for recording in "on", "off":
        made = run("seq-0-0", "config", "--recording", recording)["version"]
        if (shown := run(LATE, "config")["version"]) < made:
            wrong.append(f"version {shown} was shown after {made} was made")
    starting = subprocess.Popen(command("seq-0-0", "backup", "--to", f"{scratch()}/backup"))
    assert until(lambda: run("seq-0-0", "config")["backup"], 60)
    stopped = subprocess.run(command(LATE, "backup", "--stop"), capture_output=True, text=True)
    starting.kill()
    starting.wait()
    time.sleep(2)
    if run("seq-0-0", "config")["backup"]:
        wrong.append(f"the backup goes on after --stop gave {stopped.returncode} {stopped.stdout}")
conclude(wrong, f"{len(wrong)} wrong: {wrong[:3]}")
