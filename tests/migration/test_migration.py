"""Clusters that the real earlier releases have written open whole in this one."""

import hashlib
import json
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

from cluster import LOCKSTEP, ROOT, TIMEOUT_S, Cluster, eventually, is_free, running
from shop import COMMITS, check, fill, old_program, start, stop, under_load

SHAPE = ["--partitions", "3", "--lanes", "2"]
SMALL = ["--partitions", "2", "--lanes", "1"]


def migrating(folder: Path, format: int, *flags: str) -> "subprocess.Popen[str]":
    command = [str(LOCKSTEP), "migrate", "--dir", str(folder), "--old", str(old_program(format))]
    command += [] if "--timeout" in flags else ["--timeout", str(TIMEOUT_S // 2)]
    pipe = subprocess.PIPE
    return subprocess.Popen([*command, *flags], stdout=pipe, stderr=pipe, text=True)


def ended(process: "subprocess.Popen[str]", code: int = 0) -> str:
    said = "".join(process.communicate(timeout=TIMEOUT_S))
    assert process.returncode == code, said
    return said


def contents(folder: Path) -> dict[Path, str]:
    return {
        path.relative_to(folder): hashlib.sha256(path.read_bytes()).hexdigest()
        if path.is_file()
        else ""
        for path in folder.rglob("*")
    }


def goes_on(cluster: Cluster, format: int) -> None:
    """The catalog and the tokens can still be changed, and trades add up."""
    if "LOCKSTEP_CA" in cluster.env:
        cluster.run("token", "create", "later", "--role", "read-only")
        cluster.run("token", "revoke", "kept")
    if format >= 6:
        cluster.run("enable", "marketplace.swap")
        cluster.run("rollback", "marketplace")
    flags = ["--players", "500", "--rate", "200", "--seconds", "1", "--json"]
    assert json.loads(cluster.run("bench", *flags))["checked"]
    cluster.run("verify")


@pytest.mark.parametrize("kill", [False, True], ids=["sigterm", "sigkill"])
@pytest.mark.parametrize("format", COMMITS)
def test_a_cluster_stopped_under_load_keeps_every_acknowledged_write(
    format: int, kill: bool
) -> None:
    flags = SHAPE + (["--secure"] if kill else [])
    with running(*flags, program=old_program(format)) as cluster:
        known = fill(cluster, format)
        with under_load(cluster, format) as load:
            stop(cluster, kill)
        ended(migrating(cluster.folder, format))
        start(cluster)
        check(cluster, known)
        load.check(cluster)
        goes_on(cluster, format)


@pytest.mark.parametrize("partition", range(3))
def test_writes_that_wait_for_a_dead_partition_and_deposits_into_it_are_kept(
    partition: int,
) -> None:
    with running(*SHAPE, program=old_program(13)) as cluster:
        known = fill(cluster, 13)
        with under_load(cluster, 13) as load:
            for zone in range(3):
                cluster.kill(f"rep-{partition}-{zone}")
            time.sleep(4)
            stop(cluster, kill=True)
        cluster.killed.clear()
        ended(migrating(cluster.folder, 13))
        start(cluster)
        check(cluster, known)
        load.check(cluster)


@pytest.mark.parametrize("format", [14, 13, 5])
def test_replaced_machines_and_lost_folders_are_no_obstacle(format: int) -> None:
    with running(*SMALL, program=old_program(format)) as cluster:
        known = fill(cluster, format)
        cluster.replace("seq-0-0")
        cluster.replace("rep-1-2")
        with under_load(cluster, format) as load:
            stop(cluster, kill=True)
        for name in ("rep-0-1", "seq-0-2"):
            shutil.rmtree(cluster.folder / name)
        ended(migrating(cluster.folder, format))
        start(cluster)
        check(cluster, known)
        load.check(cluster)
        cluster.replace("rep-1-2")
        cluster.run("verify")


def test_a_migration_that_is_killed_at_each_step_loses_nothing() -> None:
    with running(*SMALL, "--secure", program=old_program(13)) as cluster:
        known = fill(cluster, 13)
        with under_load(cluster, 13) as load:
            stop(cluster, kill=True)
        steps = ["copying", "starting", "finishing", "stopping", "converting", "verified"]
        for step in [*steps, "switching", "is switched"]:
            migration = migrating(cluster.folder, 13)
            assert migration.stderr
            has_reached = any(step in line for line in migration.stderr)
            migration.kill()
            said = "".join(migration.communicate())
            # The last steps take milliseconds, and may be over before the signal comes.
            assert has_reached or step not in steps[:5] or "Nothing was changed" in said, said
            await_no_process_in(cluster.folder)
        ended(migrating(cluster.folder, 13))
        assert "Nothing was changed" in ended(migrating(cluster.folder, 13))
        start(cluster)
        check(cluster, known)
        load.check(cluster)


def await_no_process_in(folder: Path) -> None:
    def names_folder(path: Path) -> bool:
        try:
            return bytes(folder) in path.read_bytes()
        except OSError:
            return False

    eventually(lambda: not any(map(names_folder, Path("/proc").glob("[0-9]*/cmdline"))))


def spread_over_hosts(cluster: Cluster) -> list[Path]:
    """Each zone gets a folder, with its own cluster file and only its own certificates."""
    hosts = [cluster.folder.with_name(f"host{zone}") for zone in range(3)]
    for host in hosts:
        (host / "certs").mkdir(parents=True)
        for name in ("cluster.toml", "certs/ca.pem", "certs/root.hash"):
            shutil.copy(cluster.folder / name, host / name)
    for name in cluster.nodes:
        for path in (name, f"certs/{name}.pem"):
            shutil.move(cluster.folder / path, hosts[int(name[-1])] / path)
    return hosts


@pytest.mark.parametrize("format", [14, 13, 5])
def test_hosts_migrate_together_though_one_fails_and_one_is_killed(format: int) -> None:
    with running(*SHAPE, "--secure", program=old_program(format)) as cluster:
        known = fill(cluster, format)
        with under_load(cluster, format) as load:
            stop(cluster, kill=True)
        hosts = spread_over_hosts(cluster)
        before = [contents(host) for host in hosts]
        assert "seq-0-1" in ended(migrating(hosts[0], format, "--timeout", "1"), code=1)
        wrong = [migrating(host, 9 if host == hosts[2] else format) for host in hosts]
        assert all("Is --old the very program" in ended(it, code=1) for it in wrong)
        assert [contents(host) for host in hosts] == before

        first, second, third = (migrating(host, format) for host in hosts)
        assert third.stderr and any("finishing" in line for line in third.stderr)
        third.kill()
        third.communicate()
        await_no_process_in(hosts[2])
        for migration in (migrating(hosts[2], format), first, second):
            ended(migration)

        cluster.program, cluster.endpoint = LOCKSTEP, cluster.nodes["seq-0-1"]["address"]
        cluster.env["LOCKSTEP_ENDPOINT"] = cluster.endpoint
        for name in list(cluster.nodes):
            cluster.folder = hosts[int(name[-1])]
            cluster.spawn("node", "--name", name)
        eventually(lambda: not is_free(int(cluster.endpoint.rpartition(":")[2])))
        cluster.heal()
        check(cluster, known)
        load.check(cluster)
        goes_on(cluster, format)


@pytest.mark.parametrize("format", [14, 13, 5])
def test_the_old_version_runs_again_on_what_was_kept(format: int) -> None:
    with running(*SMALL, "--secure", program=old_program(format)) as cluster:
        known = fill(cluster, format)
        stop(cluster)
        for name in ("rep-0-0", "seq-0-0"):
            data = cluster.folder / name / "data"
            data.symlink_to(data.rename(cluster.folder.with_name(f"volume of {name}")))
        ended(migrating(cluster.folder, format))
        start(cluster)
        stop(cluster)
        guide = (ROOT / "docs/upgrading.md").read_text()
        [script] = re.findall(r"## Going back.*?```sh\n(.*?)```", guide, re.DOTALL)
        script = script.replace("format-13", f"format-{format}")
        for _ in range(2):
            subprocess.check_call(["bash", "-ec", script], cwd=cluster.folder)
            if format >= 14:
                number = (cluster.folder / "rep-0-0/founding").read_text().split()[1]
                file = cluster.folder / "cluster.toml"
                file.write_text(f'founding = "{number}"\n{file.read_text()}')
            start(cluster, old_program(format))
            check(cluster, known)
            stop(cluster)
            ended(migrating(cluster.folder, format))
            start(cluster)
            check(cluster, known)
            stop(cluster)


@pytest.mark.parametrize("damaged", ["rep-1-0/data/*.sst", "rep-*/data/*.sst", "seq-*/data/*"])
def test_a_damaged_cluster_is_refused_and_stays_unchanged(damaged: str) -> None:
    with running(*SMALL, program=old_program(13)) as cluster:
        known = fill(cluster, 13)
        cluster.run("verify")
        stop(cluster)
        for path in filter(Path.is_file, cluster.folder.glob(damaged)):
            path.write_bytes(bytes(byte ^ 1 for byte in path.read_bytes()))
        before = contents(cluster.folder)
        assert "is damaged" in ended(migrating(cluster.folder, 13), code=1)
        assert contents(cluster.folder) == before
        if "*" not in damaged.split("/")[0]:
            shutil.rmtree(cluster.folder / "rep-1-0")
            ended(migrating(cluster.folder, 13))
            start(cluster)
            check(cluster, known)


@pytest.mark.parametrize("suite", ["test_clients.py", "test_docs.py"])
@pytest.mark.parametrize("commit", ["40f6e8df", "fcd08019"])
def test_the_last_releases_clients_and_examples_work_unchanged(commit: str, suite: str) -> None:
    """That release's own tests run with this server in place of its own."""
    old = ROOT / "target/old" / commit
    release = old / "source/target/release"
    shutil.rmtree(release, ignore_errors=True)
    (release / "examples").mkdir(parents=True)
    (release / "lockstep").symlink_to(LOCKSTEP)
    (release / "examples/conform").symlink_to(old / "conform")
    env = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    subprocess.check_call(["tools/setup.sh", "typescript"], cwd=old / "source")
    command = [sys.executable, "-m", "pytest", f"tests/end-to-end/{suite}"]
    subprocess.check_call(command, cwd=old / "source", env=env)
