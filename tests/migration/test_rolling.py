"""An earlier release and this build replace each other under load."""

import json
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path
from threading import Event

import pytest

from cluster import LOCKSTEP, ROOT, TIMEOUT_S, Cluster, Json, eventually, running
from shop import Load, decided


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


def outcomes(cluster: Cluster, name: str) -> list[Json]:
    """The answers to the requests that abort in format 17, and commit in format 18."""
    prefix = f"{{{name}}}/"
    rows = [{"key": f"{prefix}{number:02}", "put": "1"} for number in range(40)]
    decided(cluster, "/v1/update", {"id": f"{name}-fill", "mutations": rows})
    pages = {"procedure": "pages.count", "args": [prefix, 2], "read_prefixes": [prefix]}
    longest: Json = {"procedure": "pages.remove_and_list", "write_prefixes": [prefix]}
    longest["args"] = [prefix, 16384, f"{prefix}01"]
    deletions = [{"key": f"{prefix}00", "delete": True}, {"key": prefix, "delete_first": 2}]
    return [
        decided(cluster, "/v1/call", pages | {"id": f"{name}-pages"}, cluster.env["GAME_TOKEN"]),
        decided(cluster, "/v1/call", longest | {"id": f"{name}-longest"}),
        decided(cluster, "/v1/update", {"id": f"{name}-delete", "mutations": deletions}),
    ]


def is_new_behaviour(cluster: Cluster, name: str) -> bool:
    (status,) = {answer["status"] for answer in outcomes(cluster, name)}
    cluster.run("verify")
    return {"aborted": False, "committed": True}[status]


def outcomes_until(cluster: Cluster, end: Event) -> list[list[Json]]:
    answers: list[list[Json]] = []
    while not end.wait(0.05):
        # Its sequencer is restarted too.
        with suppress(OSError, HTTPException):
            answers.append(outcomes(cluster, f"load{len(answers)}"))
    return answers


def stage(cluster: Cluster) -> str:
    return str(json.loads(cluster.run("status", "--json"))["overview"]["builds"]["upgrade"])


@pytest.mark.parametrize(("commit", "was_new"), [("40f6e8df", False), ("fcd08019", True)])
def test_upgrade_half_go_back_upgrade_all_and_finalise_with_nothing_failed(
    commit: str, was_new: bool
) -> None:
    release = ROOT / "target/old" / commit / "lockstep"
    with running("--partitions", "2", "--lanes", "2", "--secure", program=release) as cluster:
        names = sorted(cluster.nodes)
        # The old `up` stays, and its door leads to a replica while all sequencers restart.
        cluster.endpoint = cluster.nodes["seq-1-1"]["address"]
        cluster.run("deploy", str(ROOT / "tests/bugs/cases/pages.wasm"))
        game = ["game", "--role", "application", "--allow", "pages.count"]
        cluster.env["GAME_TOKEN"] = cluster.run("token", "create", *game).strip()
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
            [release, "bench", *flags], env=cluster.env, stdout=pipe, stderr=pipe, text=True
        )
        load, end = Load(cluster, 17), Event()
        changing = ThreadPoolExecutor().submit(outcomes_until, cluster, end)
        try:
            assert bench.stderr and any(line.startswith("measuring") for line in bench.stderr)
            roll(cluster, names[::2], LOCKSTEP)
            assert stage(cluster) == "rolling" and is_new_behaviour(cluster, "half") == was_new
            assert "upgrade it first" in refusal(cluster, LOCKSTEP, "upgrade", "finalise")
            roll(cluster, names[::2], release)
            assert stage(cluster) == "none"
            roll(cluster, names, LOCKSTEP)
            assert stage(cluster) == "unfinalised" and is_new_behaviour(cluster, "all") == was_new
            since = re.search(r"in force since epoch (\d+)", cluster.run("upgrade", "finalise"))
            assert since
            assert (
                is_new_behaviour(cluster, "after") and is_new_behaviour(cluster, "all") == was_new
            )

            cluster.stop(names[0])
            node = ["node", "--dir", str(cluster.folder), "--name", names[0]]
            assert "another version" in refusal(cluster, release, *node)
            cluster.heal()
            assert bench.poll() is None, "the trades must outlast the upgrade"
            report = json.loads(bench.communicate(timeout=2 * TIMEOUT_S)[0])
        finally:
            bench.kill()
            load.end()
            end.set()
        for answers in zip(*changing.result(), strict=True):
            ran = [(it["position"]["epoch"] - int(since[1]), it["status"]) for it in answers]
            # Format 17 gives way to 18 a few epochs before the pause.
            statuses = [status for _, status in sorted(ran)]
            assert statuses == sorted(statuses) and (statuses[0] == "committed") == was_new
            assert {status for age, status in ran if age >= 0} == {"committed"}
        assert report["checked"]
        assert all(
            it["committed"] and not it["failed"]
            for it in map(report["classes"].get, ["trade", "claim"])
        )
        load.check(cluster)
        eventually(lambda: stage(cluster) == "none")
        cluster.run("verify")
