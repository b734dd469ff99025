"""A client that has run all along notices if the cluster's history goes back, and only then."""

import json
import shutil
import time
import tomllib
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest

from cluster import TIMEOUT_S, Cluster, eventually, has_ended, running
from test_clients import Story, command  # noqa: F401 (a fixture)

HEADER = "lockstep-history"
PUT = {"op": "update", "mutations": [["put", "{ann}/coins", "2"]]}
READ = {"op": "read", "keys": ["{ann}/coins"]}
CHANGED = {"status": "refused", "code": "history_changed", "retryable": False}


@pytest.fixture
def cluster() -> Iterator[Cluster]:
    with running("--partitions", "1", "--lanes", "1") as cluster:
        cluster.run("put", "{ann}/coins", "1")
        yield cluster


def cut_power(cluster: Cluster) -> None:
    for name in cluster.nodes:
        cluster.kill(name)
    eventually(lambda: all(has_ended(node["pid"]) for node in cluster.nodes.values()))
    cluster_id = tomllib.loads((cluster.folder / "cluster.toml").read_text())["id"]
    for note in Path("/dev/shm").glob(f"lockstep-{cluster_id}-*"):
        note.unlink()


def start_all(cluster: Cluster) -> None:
    while cluster.killed:
        cluster.spawn("node", "--name", cluster.killed.pop())
    eventually(lambda: all(is_ok(node["address"], "/readyz") for node in cluster.nodes.values()))
    cluster.heal()


def is_ok(address: str, path: str) -> bool:
    try:
        return get(address, path)[0] == 200
    except OSError:
        return False


def back_up(cluster: Cluster) -> None:
    cut_power(cluster)
    for name in cluster.nodes:
        shutil.copytree(cluster.folder / name, cluster.folder.with_name("backup") / name)
    start_all(cluster)


def restore(cluster: Cluster) -> None:
    cut_power(cluster)
    for name in cluster.nodes:
        shutil.rmtree(cluster.folder / name)
        shutil.copytree(cluster.folder.with_name("backup") / name, cluster.folder / name)
    start_all(cluster)


def get(address: str, path: str, mark: str | None = None) -> tuple[int, str, str | None]:
    """The status, the body and the mark of a reply."""
    request = urllib.request.Request(
        f"http://{address}{path}", None, {HEADER: mark} if mark else {}
    )
    try:
        reply = urllib.request.urlopen(request, timeout=TIMEOUT_S)
    except urllib.error.HTTPError as error:
        reply = error
    with reply:
        return reply.status, reply.read().decode(), reply.headers[HEADER]


def sequencer(cluster: Cluster) -> str:
    return str(cluster.nodes["seq-0-0"]["address"])


def read(cluster: Cluster, mark: str | None = None) -> tuple[int, str | None, str | None]:
    """The status, the reason's code and the mark of the first read that is not asked to retry."""
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        status, body, new_mark = get(sequencer(cluster), "/v1/keys/%7Bann%7D/coins", mark)
        reason = json.loads(body).get("reason", {})
        if not reason.get("retryable") or time.monotonic() > deadline:
            return status, reason.get("code"), new_mark
        time.sleep(0.05)


def test_a_client_outlives_a_power_cut_but_not_a_restore(
    cluster: Cluster,
    command: list[str],  # noqa: F811
) -> None:
    with closing(Story(cluster, command)) as story:
        story.take({"send": READ})
        back_up(cluster)
        story.take({"send": PUT})
        restore(cluster)
        for request in (READ, PUT):
            story.take({"send": request, "expect": CHANGED})
        story.connect(cluster.endpoint, {})
        story.take({"send": READ, "expect": {"rows": [["{ann}/coins", "1"]]}})


def test_only_the_call_that_presents_a_lost_mark_is_refused(cluster: Cluster) -> None:
    _, _, kept = read(cluster)
    back_up(cluster)
    _, _, lost = read(cluster, kept)
    assert kept and lost and kept < lost
    restore(cluster)

    assert read(cluster, kept)[:2] == (200, None)
    assert read(cluster, lost) == (412, "history_changed", None)
    # No sequencer will reach this epoch, so only an ordered read can show that it is lost.
    assert read(cluster, "7" + lost[1:]) == (412, "history_changed", None)
    assert read(cluster, kept[:-16] + "0" * 16)[:2] == (412, "history_changed")
    assert read(cluster, kept[1:])[:2] == (400, "invalid")
    assert read(cluster)[:2] == (200, None)
    assert "\nlockstep_history_changed_total 3.0\n" in get(sequencer(cluster), "/metrics")[1]


def test_a_sequencer_that_lags_asks_for_a_retry(cluster: Cluster) -> None:
    _, _, mark = read(cluster)
    cut_power(cluster)
    cluster.killed.remove("seq-0-0")
    cluster.spawn("node", "--name", "seq-0-0")
    eventually(lambda: is_ok(sequencer(cluster), "/healthz"))
    status, body, _ = get(sequencer(cluster), "/v1/keys/a", mark)
    assert (status, json.loads(body)["reason"]["code"]) == (503, "not_serving")
    start_all(cluster)
    assert read(cluster, mark)[:2] == (200, None)
