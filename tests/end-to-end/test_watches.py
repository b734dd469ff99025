"""Watches through every interface while nodes fail, held against the answers to the writes."""

import asyncio
import json
import signal
import ssl
import subprocess
import sys
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import aclosing
from threading import Thread

import pytest

import lockstep
from cluster import LOCKSTEP, ROOT, TIMEOUT_S, Cluster, Json, eventually, running
from test_clients import built

PLAYERS = [f"{{p{number}}}/" for number in range(6)]
PYTHON = """
import json, sys, threading, lockstep
client, printing = lockstep.connect_blocking(sys.argv[1]), threading.Lock()
def follow(prefix):
    rows = {}
    for it in client.watch(prefix):
        it.apply_to(rows)
        view = {key.decode(): value.decode() for key, value in rows.items()}
        line = dict(prefix=prefix, epoch=it.epoch, fresh=it.fresh, stale=it.stale, view=view)
        with printing:
            print(json.dumps(line), flush=True)
threads = [threading.Thread(target=follow, args=[it]) for it in sys.argv[2:]]
[it.start() for it in threads], [it.join() for it in threads]
"""


@pytest.fixture
def cluster() -> Iterator[Cluster]:
    with running("--partitions", "2", "--lanes", "1") as cluster:
        yield cluster


class Watcher:
    """A program that prints updates, or the view after each. It begins in zone 1."""

    def __init__(self, cluster: Cluster, name: str, command: list[str]) -> None:
        env = cluster.env | {"LOCKSTEP_ZONE": "1", "PYTHONPATH": str(ROOT / "clients/python/src")}
        self.process = subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True)
        cluster.processes.append(self.process)
        self.name, self.views = name, dict[str, dict[str, str]]()
        self.seen: list[tuple[str, int, bool, dict[str, str]]] = []
        Thread(target=self.read, daemon=True).start()

    def read(self) -> None:
        for line in self.process.stdout or ():
            if not line.startswith(("{", "data: {")):
                continue
            it = json.loads(line.removeprefix("data: "))
            view = {} if it["fresh"] else dict(self.views[it["prefix"]])
            view |= {row["key"]: row["value"] for row in it.get("rows", ())}
            view = it.get("view", {k: v for k, v in view.items() if k not in it.get("deleted", ())})
            if not it["stale"]:
                self.seen.append((it["prefix"], it["epoch"], it["fresh"], view))
                self.views[it["prefix"]] = view


class Shop:
    """Passes an item round the players, with a deposit each time, and keeps each state."""

    def __init__(self, client: lockstep.BlockingClient) -> None:
        self.client, self.history = client, [(0, dict[str, str]())]

    def sell(self, times: int) -> None:
        for _ in range(times):
            count, rows = len(self.history), dict(self.history[-1][1])
            seller, buyer = (PLAYERS[(count + step) % len(PLAYERS)] for step in (0, 1))
            sale = lockstep.Update().delete(seller + "axe").put(buyer + "axe", count)
            done = self.client.execute(sale.deposit(seller + "coins", count), timeout=TIMEOUT_S)
            rows.pop(seller + "axe", None)
            rows[buyer + "axe"] = str(count)
            rows[seller + "coins"] = str(int(rows.get(seller + "coins", 0)) + count)
            self.history.append((done.position.epoch, rows))

    def rows(self, prefix: str, epoch: float = float("inf")) -> dict[str, str]:
        rows = next(rows for at, rows in reversed(self.history) if at <= epoch)
        return {key: value for key, value in rows.items() if key.startswith(prefix)}

    def await_views(self, watchers: list[Watcher]) -> None:
        now = {prefix: self.rows(prefix) for prefix in PLAYERS}
        for watcher in watchers:
            eventually(lambda it=watcher: it.views == now or it.process.poll() is not None)  # type: ignore[misc]
            assert watcher.views == now, watcher.name


def test_every_watcher_shows_each_epoch_truly_through_failures_and_a_resize(
    cluster: Cluster,
) -> None:
    go = str(ROOT / "target/go/watch")
    subprocess.check_call(["go", "build", "-o", go, "./internal/watch"], cwd=ROOT / "clients/go")
    built("typescript")
    node = ["node", str(ROOT / "clients/typescript/dist/test/watch.js")]
    url, body = f"{cluster.nodes['seq-0-0']['address']}/v1/watch", json.dumps({"prefixes": PLAYERS})
    commands = {
        "lockstep": [str(LOCKSTEP), "watch", "--json", *PLAYERS],
        "curl": ["curl", "-sN", url, "-d", body],
        "go": [go, cluster.endpoint, *PLAYERS],
        "typescript": [*node, cluster.endpoint, *PLAYERS],
        "python": [sys.executable, "-c", PYTHON, cluster.endpoint, *PLAYERS],
    }
    watchers = [Watcher(cluster, name, command) for name, command in commands.items()]
    with lockstep.connect_blocking(cluster.endpoint) as client:
        shop = Shop(client)
        faults: list[Callable[[], object]] = [
            lambda: None,
            lambda: cluster.kill("rep-0-1"),
            lambda: cluster.pause("rep-1-1"),
            lambda: cluster.pause("seq-0-1"),
            lambda: cluster.kill("rep-1-0"),
            lambda: cluster.run("resize", "--partitions", "3", "--dir", str(cluster.folder)),
        ]
        for fault in faults:
            shop.await_views(watchers)
            fault()
            shop.sell(20)
            shop.await_views(watchers)
            cluster.heal()

    for watcher in watchers:
        for prefix, epoch, _, view in watcher.seen:
            assert view == shop.rows(prefix, epoch), (watcher.name, prefix, epoch)
        for prefix in PLAYERS:
            epochs = [epoch for of, epoch, _, _ in watcher.seen if of == prefix]
            assert epochs == sorted(epochs), watcher.name
        copies = sum(fresh for _, _, fresh, _ in watcher.seen)
        assert len(PLAYERS) < copies < len(watcher.seen), watcher.name


def test_a_watch_that_is_not_read_gets_a_fresh_copy_and_holds_up_no_other(cluster: Cluster) -> None:
    async def story() -> None:
        async with asyncio.timeout(TIMEOUT_S), await lockstep.connect(cluster.endpoint) as client:
            async with (
                aclosing(client.watch("{a}/")) as slow,
                aclosing(client.watch("{a}/")) as quick,
            ):
                assert (await anext(slow)).fresh and (await anext(quick)).fresh
                for number in range(20):
                    value = b"%05d" % number * 20_000
                    await client.execute(lockstep.Update().put("{a}/big", value))
                    while (await anext(quick)).rows != {b"{a}/big": value}:
                        pass
                updates: list[lockstep.WatchUpdate] = []
                while not updates or updates[-1].rows != {b"{a}/big": value}:
                    updates.append(await anext(slow))
                assert updates[-1].fresh and len(updates) < 10
            assert [it async for it in slow] == []

            await asyncio.gather(*(client.execute(fill(page)) for page in range(17)))
            for prefix, code in [
                ("ann", "invalid"),
                ("{a}" * 400, "invalid"),
                ("{b}", "too_large"),
            ]:
                with pytest.raises(lockstep.Refused, match=code):
                    await anext(client.watch(prefix))
            waiting = client.watch("{b}/7/")
            assert len((await anext(waiting)).rows) == 1000
        with pytest.raises(lockstep.Refused, match="closed"):
            await anext(waiting)

    def fill(page: int) -> lockstep.Update:
        update = lockstep.Update()
        for row in range(1000):
            update = update.put(f"{{b}}/{page}/{row}", 1)
        return update

    asyncio.run(story())


def test_a_paused_reader_costs_the_nodes_no_more_than_a_fresh_copy(cluster: Cluster) -> None:
    url = f"{cluster.endpoint}/v1/watch?prefix={{a}}/"
    commands = {"curl": ["curl", "-gsN", url], "rust": [str(LOCKSTEP), "watch", "--json", "{a}/"]}
    watchers = [Watcher(cluster, name, command) for name, command in commands.items()]
    eventually(lambda: all(it.views for it in watchers))
    for watcher in watchers:
        watcher.process.send_signal(signal.SIGSTOP)
    try:
        with lockstep.connect_blocking(cluster.endpoint) as client:
            for number in range(300):
                value = f"{number:05}" * 40_000
                client.execute(lockstep.Update().put("{a}/big", value), timeout=TIMEOUT_S)
    finally:
        for watcher in watchers:
            watcher.process.send_signal(signal.SIGCONT)
    eventually(lambda: all(it.views == {"{a}/": {"{a}/big": value}} for it in watchers))
    assert all(it.seen[-1][2] and len(it.seen) < 250 for it in watchers)


def test_a_watch_needs_the_right_to_read_and_ends_with_its_token() -> None:
    with running("--partitions", "1", "--lanes", "1", "--secure") as cluster:
        ca, root = cluster.env["LOCKSTEP_CA"], cluster.env["LOCKSTEP_TOKEN"]
        tls = ssl.create_default_context(cafile=ca)

        def events(node: str, token: str, query: str = "prefix=%7Ba%7D") -> Iterator[Json]:
            url = f"https://{cluster.nodes[node]['address']}/v1/watch?{query}"
            call = urllib.request.Request(url, headers={"authorization": f"Bearer {token}"})
            reply = urllib.request.urlopen(call, context=tls, timeout=TIMEOUT_S)
            return (json.loads(line[6:]) for line in reply if line.startswith(b"data: "))

        with lockstep.connect_blocking(cluster.endpoint, ca=ca, token=root) as admin:
            rights: Json = {"role": "application", "procedures": ["shop.*"]}
            blind = admin.create_token(lockstep.Token(name="blind", **rights))
            reader = admin.create_token(lockstep.Token(name="reader", read=True, **rights))
            for token, query, code in [(blind, "prefix=%7Ba%7D", 403), (root, "prefix=a", 400)]:
                with pytest.raises(urllib.error.HTTPError, match=str(code)):
                    events("seq-0-0", token, query)
            with (
                lockstep.connect_blocking(cluster.endpoint, ca=ca, token=blind) as client,
                pytest.raises(lockstep.Refused, match="forbidden"),
            ):
                next(client.watch("{a}"))

            streams = [events(node, reader) for node in ("seq-0-1", "rep-0-2")]
            assert all(next(stream)["fresh"] for stream in streams)
            admin.revoke_token("reader")
            admin.execute(lockstep.Update().put("{a}", "secret"))
            for stream in streams:
                [last] = (it for it in stream if not it.get("stale"))
                assert last.get("ended", last)["code"] == "unauthenticated"
