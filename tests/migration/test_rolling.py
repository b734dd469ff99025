"""Two real builds that differ in format and behaviour replace each other under load."""

import json
import subprocess
from pathlib import Path

from cluster import LOCKSTEP, ROOT, TIMEOUT_S, Cluster, eventually, running
from shop import Load, decided

NEXT = ROOT / "target/next/lockstep"


def roll(cluster: Cluster, names: list[str], program: Path) -> None:
    cluster.program = program
    for name in names:
        cluster.stop(name)
        cluster.heal()
        cluster.run("status", "--wait")


def refusal(cluster: Cluster, program: Path, *words: str) -> str:
    done = subprocess.run(
        [program, *words], env=cluster.env, capture_output=True, text=True, timeout=TIMEOUT_S
    )
    assert done.returncode == 1
    return done.stderr


def is_new_behaviour(cluster: Cluster, id: str) -> bool:
    request = {"id": id, "mutations": [{"key": "word", "add": 1}]}
    message: str = decided(cluster, "/v1/update", request)["reason"]["message"]
    cluster.run("verify")
    assert "not a number" in message
    return message.endswith("at all")


def stage(cluster: Cluster) -> str:
    return str(json.loads(cluster.run("status", "--json"))["overview"]["builds"]["upgrade"])


def test_upgrade_half_go_back_upgrade_all_and_finalise_with_nothing_failed() -> None:
    with running("--partitions", "2", "--lanes", "2") as cluster:
        names = sorted(cluster.nodes)
        cluster.run("put", "word", "sword")
        flags = [
            "--players",
            "5000",
            "--rate",
            "1000",
            "--drop-rate",
            "2000",
            "--seconds",
            "90",
            "--json",
        ]
        pipe = subprocess.PIPE
        bench = subprocess.Popen(
            [LOCKSTEP, "bench", *flags], env=cluster.env, stdout=pipe, stderr=pipe, text=True
        )
        load = Load(cluster, 15)
        try:
            assert bench.stderr and any(line.startswith("measuring") for line in bench.stderr)
            roll(cluster, names[::2], NEXT)
            assert stage(cluster) == "rolling" and not is_new_behaviour(cluster, "half")
            assert "upgrade it first" in refusal(cluster, NEXT, "upgrade", "finalise")
            roll(cluster, names[::2], LOCKSTEP)
            assert stage(cluster) == "none"
            roll(cluster, names, NEXT)
            assert stage(cluster) == "unfinalised" and not is_new_behaviour(cluster, "all")
            assert "is in force since" in cluster.run("upgrade", "finalise")
            assert is_new_behaviour(cluster, "after") and not is_new_behaviour(cluster, "all")

            cluster.stop(names[0])
            node = ["node", "--dir", str(cluster.folder), "--name", names[0]]
            assert "another version" in refusal(cluster, LOCKSTEP, *node)
            cluster.heal()
            assert bench.poll() is None, "the trades must outlast the upgrade"
            report = json.loads(bench.communicate(timeout=2 * TIMEOUT_S)[0])
        finally:
            bench.kill()
            load.end()
        assert report["checked"]
        assert all(
            it["committed"] and not it["failed"]
            for it in map(report["classes"].get, ["trade", "claim"])
        )
        load.check(cluster)
        eventually(lambda: stage(cluster) == "none")
        cluster.run("verify")
