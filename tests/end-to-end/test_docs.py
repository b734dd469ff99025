"""The documents' examples do what they say.

They share a cluster, as for a reader, and each gets a shell. In a `console` block, what follows
`$ ` is run, with any indented lines after it, and must print the lines below. A block whose
language is followed by a file name is written to that file.
"""

import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import LOCKSTEP, ROOT, TIMEOUT_S, Cluster, running
from wildcard import matches

DOCUMENTS = [
    "README.md",
    "docs/modelling.md",
    "docs/procedures.md",
    "docs/tutorial.md",
    "clients/README.md",
]
BLOCK = re.compile(r"^```(\w+) ?(\S*)\n(.*?)^```$", re.MULTILINE | re.DOTALL)
EXAMPLE = re.compile(r"^\$ (.*(?:\n {4}.*)*)\n((?:(?!\$ ).*\n)*)", re.MULTILINE)
END = "end of this example"


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with running("--partitions", "4") as cluster:
        yield cluster


def examples(text: str) -> Iterator[tuple[str, str]]:
    for language, file, body in BLOCK.findall(text):
        if file:
            yield f"cat > {file} <<'EOF'\n{body}EOF", ""
        elif language == "console":
            yield from EXAMPLE.findall(body)


@pytest.mark.parametrize("document", DOCUMENTS)
def test_examples_print_what_is_stated(document: str, cluster: Cluster, tmp_path: Path) -> None:
    for folder in ("clients", "examples", "target", "tools"):
        (tmp_path / folder).symlink_to(ROOT / folder)
    steps = list(examples((ROOT / document).read_text().replace(":7400", f":{cluster.port}")))
    script = "".join(f"{command}\necho '{END}'\n" for command, _ in steps)
    path = f"{LOCKSTEP.parent}:{Path(sys.executable).parent}:{cluster.env['PATH']}"
    env = cluster.env | {"PATH": path, "PYTHONPATH": str(ROOT / "clients/python/src")}
    printed = subprocess.check_output(
        ["bash", "-c", script],
        cwd=tmp_path,
        env=env,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=5 * TIMEOUT_S,
    )
    assert steps
    for (command, stated), output in zip(steps, printed.split(f"{END}\n")[:-1], strict=True):
        assert matches(stated.rstrip(), output.rstrip()), f"$ {command}\n{output}"


def test_a_new_project_builds_and_its_own_readme_works(cluster: Cluster, tmp_path: Path) -> None:
    cluster.run("new", str(tmp_path / "my-shop"))
    [(_, _, script)] = BLOCK.findall((tmp_path / "my-shop/README.md").read_text())
    env = cluster.env | {"PATH": f"{LOCKSTEP.parent}:{cluster.env['PATH']}"}
    cluster.run("delete", "{ann}/gems")
    subprocess.check_call(["bash", "-ec", script], cwd=tmp_path / "my-shop", env=env)
    assert cluster.run("get", "{ann}/gems") == "7\n"


def test_wildcards_hide_no_more_than_they_stand_for() -> None:
    assert matches("a...c\n...\nz", "abbc\n1\n2\nz") and matches("a\n...", "a")
    assert not matches("a...c", "ab\nbc") and not matches("a", "a\nerror") and not matches("", "x")
