"""Ranges and timers on a real cluster, with the module from docs/tutorial.md."""

import asyncio
import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

import lockstep
from cluster import LOCKSTEP, ROOT, TIMEOUT_S, Cluster, Json, eventually, running
from test_docs import BLOCK

PROBES = """
import { Args, Bytes, check, db, decimal, now, text, timers } from "lockstep";

export function arm(args: Args): void {
  const dueMs = now() + args[1].toNumber();
  db.put(text("{%}/due", args[0]), decimal(dueMs));
  timers.set("ring", args[0], dueMs);
}
export function disarm(args: Args): void {
  timers.cancel("ring", args[0]);
}
export function ring(args: Args): void {
  check(!db.has(text("{%}/jammed", args[0])), "it is jammed");
  db.put(text("{%}/late", args[0]), decimal(now() - db.getNumber(text("{%}/due", args[0]))));
  db.add(text("{%}/rings", args[0]), 1);
}
export function scribble(args: Args): void {
  db.put(args[0], args[1]);
}
export function pop(args: Args): Bytes {
  const rows = db.rangeToWrite(args[0], 1, args[1]);
  check(rows.length > 0, "it is empty");
  db.remove(rows.key(0));
  db.put(args[2], rows.value(0));
  return rows.value(0);
}
"""


def build_game(project: Path) -> Path:
    subprocess.check_call([LOCKSTEP, "new", project], stdout=subprocess.DEVNULL)
    for _, file, body in BLOCK.findall((ROOT / "docs/tutorial.md").read_text()):
        if file:
            (project / file).write_text(body + (PROBES if file == "index.ts" else ""))
    build = "npm install -s --no-audit --prefer-offline && npm run -s build"
    subprocess.check_call(build, shell=True, cwd=project)
    return project / "game.wasm"


@pytest.fixture(scope="module")
def game(tmp_path_factory: pytest.TempPathFactory) -> str:
    return str(build_game(tmp_path_factory.mktemp("project") / "game"))


@pytest.fixture(scope="module")
def cluster(game: str) -> Iterator[Cluster]:
    with running("--partitions", "3", "--secure") as cluster:
        cluster.run("deploy", game)
        yield cluster


def execute(
    cluster: Cluster, *operations: lockstep.Operation, token: str | None = None
) -> list[lockstep.Committed]:
    async def run() -> list[lockstep.Committed]:
        ca, root = cluster.env.get("LOCKSTEP_CA"), cluster.env.get("LOCKSTEP_TOKEN")
        turns = asyncio.Semaphore(16)

        async def send(operation: lockstep.Operation) -> lockstep.Committed:
            async with turns, asyncio.timeout(TIMEOUT_S):
                while True:
                    try:
                        return await client.execute(operation, timeout=TIMEOUT_S)
                    except lockstep.Refused as refusal:
                        if refusal.code not in ("overloaded", "hot_key"):
                            raise
                        await asyncio.sleep(0.05)

        async with await lockstep.connect(cluster.endpoint, ca=ca, token=token or root) as client:
            return await asyncio.gather(*map(send, operations))

    return asyncio.run(run())


def numbers(cluster: Cluster, names: list[str], field: str) -> list[int]:
    [read] = execute(cluster, lockstep.Read([f"{{{name}}}/{field}" for name in names]))
    return [int(value) for value in read.rows.values()]


def timers(cluster: Cluster, *flags: str) -> list[Json]:
    return list(json.loads(cluster.run("timers", "--json", *flags))["timers"])


def test_timers_run_once_and_never_early_while_nodes_die(cluster: Cluster) -> None:
    names = [f"bell{number}" for number in range(600)]
    arms = [lockstep.Call("game.arm", (name, 10 * number)) for number, name in enumerate(names)]
    execute(cluster, *arms)
    for victims in [["leader"], ["leader", "rep-0-0", "rep-1-1"], list(cluster.nodes)]:
        for victim in victims:
            cluster.kill(victim)
        cluster.heal()
    eventually(lambda: not timers(cluster))
    assert numbers(cluster, names, "rings") == [1] * len(names)
    assert min(numbers(cluster, names, "late")) >= 0
    cluster.run("verify")


def test_only_the_last_setting_of_a_timer_counts(cluster: Cluster) -> None:
    for name in ("sooner", "cancelled", "removed"):
        cluster.run("call", "game.arm", name, "3600000")
    assert [timer["argument"] for timer in timers(cluster, "--limit", "1")] == ["sooner"]
    cluster.run("call", "game.arm", "sooner", "0")
    cluster.run("call", "game.disarm", "cancelled")
    cluster.run("timers", "--cancel", "game.ring", "removed")
    eventually(lambda: not timers(cluster))
    assert numbers(cluster, ["sooner", "cancelled", "removed"], "rings") == [1]


def test_a_timer_that_aborts_is_shown_and_tried_again_later(cluster: Cluster) -> None:
    cluster.run("put", "{stuck}/jammed", "1")
    cluster.run("call", "game.arm", "stuck", "0")
    eventually(lambda: any(timer["failures"] >= 2 for timer in timers(cluster, "--failing")))
    [timer], [due_ms] = timers(cluster), numbers(cluster, ["stuck"], "due")
    assert (timer["procedure"], timer["reason"]) == ("game.ring", "rejected: it is jammed")
    assert timer["due_ms"] >= due_ms + 1000 * (2 ** timer["failures"] - 1)
    assert "lockstep timers --failing" in cluster.run("status", "--json")
    cluster.run("delete", "{stuck}/jammed")
    eventually(lambda: not timers(cluster))
    assert numbers(cluster, ["stuck"], "rings") == [1]


def test_an_export_carries_a_timer_and_a_procedure_cannot_forge_one(
    cluster: Cluster, game: str, tmp_path: Path
) -> None:
    cluster.run("put", "{moved}/jammed", "1")
    cluster.run("call", "game.arm", "moved", "0")
    exported = cluster.run("export", "--rows-only", "--prefix", "{lockstep/timers/")
    cluster.run("call", "game.disarm", "moved")
    key = json.loads(exported.splitlines()[0])["key"]
    with pytest.raises(lockstep.Aborted, match="reserved"):
        execute(cluster, lockstep.Call("game.scribble", [key, 0], writes=[key]))
    (tmp_path / "rows").write_text(exported)
    with running("--partitions", "1") as other:
        other.run("import", str(tmp_path / "rows"))
        other.run("deploy", game)
        eventually(lambda: numbers(other, ["moved"], "rings") == [1])


@pytest.mark.parametrize("caller", ["admin", "application", "discovering"])
def test_callers_on_many_partitions_pop_each_row_of_a_queue_once(
    cluster: Cluster, caller: str
) -> None:
    prefix, fill = f"{{queue:{caller}}}/", lockstep.Update()
    for number in range(300):
        fill.put(f"{prefix}{number:03}", number)
    execute(cluster, fill)
    token = None
    if caller == "application":
        token = cluster.run(
            "token", "create", caller, "--role", caller, "--allow", "game.pop"
        ).strip()
    page = lockstep.Range(prefix, 1, after=f"{prefix}099", write=True)
    pops = [
        lockstep.Call(
            "game.pop",
            [prefix, f"{prefix}099", f"{{worker{number}}}/job"],
            writes=[f"{{worker{number}}}/job"],
            ranges=[] if caller == "discovering" else [page],
            discover=caller == "discovering",
        )
        for number in range(150)
    ]
    answers = sorted(execute(cluster, *pops, token=token), key=lambda it: it.position)
    assert [int(answer.result) for answer in answers] == list(range(100, 250))


def test_a_tag_of_large_values_is_deleted_whole(cluster: Cluster) -> None:
    execute(cluster, lockstep.Update().put("{big}0", 1))
    for number in range(40):
        execute(cluster, lockstep.Update().put(f"{{big}}/{number}", b"x" * 250_000))
    assert json.loads(cluster.run("delete", "--prefix", "{big}/", "--json"))["deleted"] == 40
    assert cluster.run("get", "--prefix", "{big}") == "{big}0  1\n"
