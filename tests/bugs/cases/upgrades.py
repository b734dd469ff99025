"""What the scripts of upgrades and eras share."""

import os
import signal
import subprocess
import time

from common import BINARY, word
from hosts import PREVIOUS, Hosts, ask

SETTINGS = "memory_mb = 512"


def roll(cluster, program=BINARY):
    """Restarts the nodes zone by zone with another program."""
    cluster.program = cluster.usual = program
    for zone in "012":
        names = [name for name in cluster.processes if name.endswith(zone)]
        cluster.kill(*names, how=signal.SIGTERM)
        cluster.start(*names)
        waited = cluster.run("status", "--wait")
        assert waited.returncode == 0, waited.stdout


def unfinalised(partitions):
    cluster = Hosts(partitions, 1, SETTINGS, program=PREVIOUS)
    roll(cluster)
    return cluster


def fill(cluster, values):
    """One transaction for all partitions, so that their checkpoints have sent logs."""
    rows = [{"key": key, "put": value} for key, value in values.items()]
    assert word(ask(cluster.ports["seq-0-0"], "/v1/update", {"mutations": rows})) == "committed"


def read_back(cluster, values):
    answer = ask(cluster.ports["seq-0-0"], "/v1/read", {"keys": list(values), "timeout_ms": 2000})
    found = {row["key"]: row["value"] for row in answer.get("rows", [])}
    return "whole" if found == values else word(answer)


def cut_power_at(file, cluster, names, command):
    """Each of these nodes loses power as soon as its folder has the file."""
    left, end = set(names), time.time() + 60
    while left:
        assert time.time() < end, command.said()
        for name in [it for it in left if os.path.exists(f"{cluster.folder(it)}/{file}")]:
            cluster.processes[name].kill()
            left.remove(name)
        time.sleep(0.0005)
    cluster.kill(*names)
    cluster.forget_notes(*names)


class WithVolumes(Hosts):
    """These nodes have their `data` on a volume. The script must import `volumes` first."""

    def __init__(self, names, *arguments, **named):
        self.with_volume = names
        super().__init__(*arguments, **named)

    def new_machine(self, name):
        super().new_machine(name)
        if name in self.with_volume:
            os.makedirs(f"{self.folder(name)}/data")
            os.mkdir(f"{self.homes[name]}/volume")
            self.mount(name)

    def mount(self, *names):
        for name in names:
            volume, data = f"{self.homes[name]}/volume", f"{self.folder(name)}/data"
            subprocess.run(["mount", "--bind", volume, data], check=True)

    def unmount(self, *names, check=True):
        for name in names:
            subprocess.run(["umount", "-lq", f"{self.folder(name)}/data"], check=check)

    def close(self):
        self.kill(*list(self.processes))
        self.unmount(*self.with_volume, check=False)
        super().close()
