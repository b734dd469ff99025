"""A dead sequencer's address passes to a sequencer of another open cluster, as pods' addresses do.

Clients are given a live node of their own cluster. They never check who answers at the addresses
that it lists, so their writes are answered `committed` by the other cluster, and are missing from
their own. A client that was already running is refused as `history_changed` for good.
CASE=copy makes the other cluster from a copy of the first one's folders, so it has the same id.
CONTROL=1 leaves the dead sequencer's address unused.
"""

import json
import os
import re
import shutil
import time
from pathlib import Path

import common
from client_drivers import COMMANDS, CONTROL, Driver, EditedCluster, brief, command
from common import PORT, Cluster, conclude


def leader(cluster):
    while True:
        for name in cluster.sequencers:
            if cluster.send("GET", "/v1/status", node=name, patience=2).get("lane_leader"):
                return name


class Copy(EditedCluster):
    """The shop's folders, on other ports."""

    def start(self, *names):
        if self.edits:
            shutil.copytree(copied, self.dir, dirs_exist_ok=True)
            file = Path(self.dir, "cluster.toml")
            file.write_text(
                re.sub(r':(\d+)"', lambda it: f':{int(it[1]) + 100}"', file.read_text())
            )
        super().start(*names)

    def found(self):
        pass


COPY = os.environ.get("CASE") == "copy"
shop = Cluster()
if COPY:
    for name in shop.names:
        shop.processes[name].terminate()
        shop.processes.pop(name).wait()
    copied = shutil.copytree(shop.dir, common.scratch() + "/copy")
    shop.start(*shop.names)
    assert shop.ready(*shop.names)
running = {language: Driver(language) for language in COMMANDS}
assert all(brief(it.pay("{old}/coins")) == "committed" for it in running.values())
shop.kill("seq-0-0")
live = shop.ports["seq-0-1"]

common.harness.PORT = PORT + 100
staging = (Copy if COPY else EditedCluster)(moved={} if CONTROL else {"seq-0-0": PORT})
for _ in range(20):
    if (name := leader(staging)) == "seq-0-0":
        break
    staging.kill(name)
    time.sleep(0.5)
    staging.start(name)
    assert staging.ready(name)
time.sleep(2)

confirmed = dict.fromkeys([*COMMANDS, "command"], 0)
for number in range(10):
    put = command("put", f"{{command}}/{number}", "1", "--id", f"order-{number}", port=live)
    confirmed["command"] += put.returncode == 0
    for language in COMMANDS:
        client = Driver(language, live)
        time.sleep(0.2)
        key = f"{{{language}}}/{number}"
        confirmed[language] += brief(client.pay(key, id=key)) == "committed"
        client.close()

lost = {}
for name, count in confirmed.items():
    read = {"prefixes": [f"{{{name}}}/"]}
    own, other = (it.send("POST", "/v1/read", read, "seq-0-1") for it in (shop, staging))
    assert own["status"] == other["status"] == "committed"
    own, other = (len(it.get("rows", [])) for it in (own, other))
    print(f"{name}: {count} confirmed, {own} in its own cluster, {other} in the other")
    lost[name] = count - own
last = {
    language: [brief(it.pay("{old}/coins")) for _ in range(20)][-1]
    for language, it in running.items()
}
nodes = json.loads(command("status", "--json", port=live).stdout)["nodes"]
is_shown = next(it["reachable"] for it in nodes if it["name"] == "seq-0-0")
conclude(
    any(it > 0 for it in lost.values()) or set(last.values()) != {"committed"} or is_shown,
    f"confirmed writes that are missing: {lost}; running clients now get {last}; "
    f"the status shows the dead node as reachable: {is_shown}",
)
