"""`upgrade finalise` of real earlier clusters, under load, with processes killed at each step."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from cluster import LOCKSTEP, ROOT, TIMEOUT_S, Cluster, eventually, running
from shop import Load, check, fill, stop

RELEASES = ["40f6e8df", "fcd08019"]
FORMAT = 19


@contextmanager
def unfinalised(release: str, *flags: str) -> Iterator[Cluster]:
    """A cluster that the release has founded, and that this build's `up` has started again."""
    with running(*flags, program=ROOT / "target/old" / release / "lockstep") as cluster:
        known = fill(cluster, 17)
        stop(cluster, kill=True)
        cluster.program = LOCKSTEP
        up = cluster.spawn("up")
        assert up.stdout and up.stdout.readline().startswith("ready")
        cluster.heal()
        yield cluster
        cluster.heal()
        assert all(is_converted(cluster.folder / name) for name in cluster.nodes)
        check(cluster, known)


def has_format(folder: Path, ending: str) -> bool:
    return (folder / "identity").read_text().splitlines()[0].endswith(ending)


def is_promised(folder: Path) -> bool:
    return has_format(folder, str(FORMAT))


def is_handed_over(folder: Path) -> bool:
    return (folder / "handover").exists()


def is_converted(folder: Path) -> bool:
    return has_format(folder, f" {FORMAT}")


def await_step(cluster: Cluster, finalise: "subprocess.Popen[str]", step: str) -> None:
    if step == "paused":
        assert finalise.stderr and "transactions wait" in finalise.stderr.readline()
        return
    steps: dict[str, Callable[[Path], bool]] = {
        "promised": is_promised,
        "closed": is_handed_over,
        "converted": is_converted,
    }
    deadline = time.monotonic() + TIMEOUT_S
    while not any(steps[step](cluster.folder / name) for name in cluster.nodes):
        assert time.monotonic() < deadline
        time.sleep(0.001)


def strike(cluster: Cluster, victims: str) -> None:
    leader = [name for name, node in cluster.nodes.items() if node["epoch_leader"]]
    zone = [name for name in cluster.nodes if name.endswith("-1")]
    if victims == "paused zone":
        for name in zone:
            cluster.pause(name)
        return
    names = {"command": [], "leader": leader, "zone": zone, "all": list(cluster.nodes)}[victims]
    for name in names:
        os.kill(cluster.nodes[name]["pid"], signal.SIGKILL)
    # A zombie's other threads may still hold its folder.
    eventually(lambda: not any(Path(f"/proc/{cluster.nodes[it]['pid']}").exists() for it in names))
    cluster.killed += names


def succeeds(cluster: Cluster, *words: str) -> bool:
    done = subprocess.run([LOCKSTEP, *words], env=cluster.env, check=False, timeout=TIMEOUT_S)
    return done.returncode == 0


@pytest.mark.parametrize("victims", ["command", "leader", "zone", "paused zone", "all"])
@pytest.mark.parametrize("step", ["promised", "paused", "closed", "converted"])
@pytest.mark.parametrize("release", RELEASES)
def test_nothing_is_lost_whoever_dies_at_any_step(release: str, step: str, victims: str) -> None:
    secure = ["--secure"] * (release == "fcd08019")
    with unfinalised(release, "--partitions", "2", "--lanes", "2", *secure) as cluster:
        vault = str(cluster.folder.with_name("vault"))
        cluster.run("backup", "--to", vault)
        load = Load(cluster, 17)
        try:
            eventually(lambda: len(load.acknowledged) > 100)
            command = [str(LOCKSTEP), "upgrade", "finalise"]
            with subprocess.Popen(
                command, env=cluster.env, stderr=subprocess.PIPE, text=True
            ) as finalise:
                await_step(cluster, finalise, step)
                finalise.kill()
            strike(cluster, victims)
            if victims != "all":
                # The others go on without them, in one format or the other.
                goal = len(load.acknowledged) + 100
                eventually(lambda: len(load.acknowledged) > goal)
            while cluster.killed:
                cluster.spawn("node", "--name", cluster.killed.pop())
            cluster.resume()
            eventually(lambda: succeeds(cluster, "status", "--wait"))
            eventually(lambda: succeeds(cluster, "upgrade", "finalise"))
            goal = len(load.acknowledged) + 100
            eventually(lambda: len(load.acknowledged) > goal)
        finally:
            load.end()
        cluster.run("status", "--wait")
        load.check(cluster)
        cluster.run("backup", "--to", vault)
        checked = json.loads(cluster.run("backup", "--check", vault, "--json"))
        assert checked["gaps"] == []
        assert checked["rows_hash"] == json.loads(cluster.run("verify", "--json"))["rows_hash"]


def lose_disk(cluster: Cluster, name: str) -> None:
    cluster.kill(name)
    shutil.rmtree(cluster.folder / name)
    cluster.heal()
    cluster.run("status", "--wait")


@pytest.mark.parametrize("release", RELEASES)
def test_machines_come_and_go_before_and_after(release: str) -> None:
    with unfinalised(release, "--partitions", "2", "--lanes", "1") as cluster:
        resize = ["resize", "--dir", str(cluster.folder), "--yes"]
        for partitions, lanes, replaced in [(3, 2, "rep-0-1"), (2, 1, "seq-0-1")]:
            lose_disk(cluster, "rep-0-0")
            lose_disk(cluster, "seq-0-2")
            cluster.replace(replaced)
            cluster.run("status", "--wait")
            # It is not where the cluster file says.
            lose_disk(cluster, replaced)
            cluster.run(*resize, "--partitions", str(partitions), "--lanes", str(lanes))
            cluster.run(*resize, "--partitions", "1")
            cluster.run("status", "--wait")
            cluster.run("upgrade", "finalise")
            eventually(lambda: is_converted(cluster.folder / "rep-1-0"))
            cluster.heal()
