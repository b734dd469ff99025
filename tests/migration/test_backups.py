"""A running backup goes on while 0.2.0 and this build replace each other."""

import json
import shutil
import time
from datetime import UTC, datetime
from pathlib import Path

from cluster import LOCKSTEP, ROOT, Cluster, eventually, running
from test_rolling import roll

RELEASED = ROOT / "target/old/40f6e8df/lockstep"


def ask(cluster: Cluster, program: Path, *words: str) -> dict[str, object]:
    nodes_program, cluster.program = cluster.program, program
    try:
        return dict(json.loads(cluster.run(*words, "--json")))
    finally:
        cluster.program = nodes_program


def test_both_programs_restore_what_either_has_uploaded_and_pruned() -> None:
    with running("--partitions", "2", "--lanes", "1", program=RELEASED) as cluster:
        names, vault = sorted(cluster.nodes), str(cluster.folder.with_name("vault"))
        copy = str(cluster.folder.with_name("copy"))
        keys: list[str] = []
        points: list[tuple[str, int]] = []

        def confirm_and_restore(*readers: Path) -> None:
            for _ in range(4):
                keys.append(f"key-{len(keys)}")
                cluster.run("put", keys[-1], "1")
            time.sleep(0.3)
            points.append((datetime.now(UTC).isoformat(), len(keys)))
            time.sleep(0.3)
            for program in readers:
                confirmed = ask(cluster, program, "backup", "--to", vault)
                points.append((str(confirmed["epoch"]), len(keys)))
            for program in readers:
                checked = ask(cluster, program, "backup", "--check", vault)
                assert (checked["rows"], checked["gaps"]) == (len(keys), [])
                for at, rows in points:
                    words = ["restore", "--from", vault, "--dir", copy, "--at", at]
                    assert ask(cluster, program, *words)["rows"] == rows
                    shutil.rmtree(copy)

        def prune() -> None:
            old = list(Path(vault).glob("bases/*/*"))
            cluster.run("backup", "--to", vault, "--retention", "4s")
            eventually(lambda: not any(path.exists() for path in old))
            ask(cluster, LOCKSTEP, "backup", "--to", vault, "--retention", "1h")
            points.clear()

        cluster.run("backup", "--to", vault)
        confirm_and_restore(RELEASED, LOCKSTEP)
        for some, program in [
            ([name for name in names if name.startswith("rep-1")], LOCKSTEP),
            (["rep-0-0", "rep-0-2"], LOCKSTEP),
            (names, LOCKSTEP),
            (names, RELEASED),
        ]:
            roll(cluster, some, program)
            confirm_and_restore(RELEASED, LOCKSTEP)
            if some == names:
                prune()
                confirm_and_restore(RELEASED, LOCKSTEP)
        roll(cluster, names, LOCKSTEP)
        confirm_and_restore(RELEASED, LOCKSTEP)
        cluster.run("upgrade", "finalise")
        confirm_and_restore(LOCKSTEP)
