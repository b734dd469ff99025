"""The change feed in the clients, and the example that fills PostgreSQL from it."""

import asyncio
import itertools
import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import AsyncIterator, Iterator
from contextlib import closing
from pathlib import Path

import psycopg
import pytest

import lockstep
from cluster import ROOT, TIMEOUT_S, Cluster, eventually, running
from lockstep import FeedWrite
from test_clients import Story, built


@pytest.fixture
def cluster() -> Iterator[Cluster]:
    with running("--partitions", "2", "--lanes", "1") as cluster:
        cluster.run("deploy", str(ROOT / "examples/marketplace/marketplace.wasm"))
        cluster.run("call", "marketplace.create_player", "ann", "1000000", "axe", "")
        cluster.run("call", "marketplace.create_player", "bob", "1000000")
        yield cluster


class Postgres:
    """A real server, which listens only on a socket in its folder."""

    def __init__(self, folder: str) -> None:
        found = shutil.which("initdb") or max(Path("/usr/lib/postgresql").glob("*/bin/initdb"))
        self.bin, self.folder = Path(found).resolve().parent, folder
        self.address = f"host={folder} port=5432 user=postgres dbname=postgres"
        # PostgreSQL refuses to run as root.
        self.user = "postgres" if os.geteuid() == 0 else None
        if self.user:
            shutil.chown(folder, self.user)
        self.control("initdb", "-o", "-A trust -U postgres --no-locale --no-sync -E UTF8")

    def control(self, *arguments: str) -> None:
        command = [str(self.bin / "pg_ctl"), "-D", "data", "-s", *arguments]
        # With `user=`, Python would fork this process, which grpcio does not survive.
        switch = ["setpriv", "--reuid", self.user] if self.user else []
        subprocess.run(switch + command, cwd=self.folder, check=True)

    def start(self) -> None:
        self.control("start", "-l", "log", "-o", f"-h '' -p 5432 -k {self.folder}")

    def crash(self) -> None:
        self.control("stop", "-m", "immediate")

    def rows(self, query: str) -> list[tuple[object, ...]]:
        with psycopg.connect(self.address) as database:
            return database.execute(query).fetchall()


@pytest.fixture
def postgres() -> Iterator[Postgres]:
    with tempfile.TemporaryDirectory() as folder:
        server = Postgres(folder)
        server.start()
        yield server
        server.crash()


def trade(number: int) -> lockstep.Call:
    seller, buyer = ("bob", "ann") if number % 2 else ("ann", "bob")
    return lockstep.Call(
        "marketplace.trade", [seller, buyer, "axe", "10", "house", "1"], discover=True
    )


def test_the_clients_get_the_same_and_are_told_what_is_gone(cluster: Cluster) -> None:
    follow = str(ROOT / "target/go/follow")
    subprocess.check_call(
        ["go", "build", "-o", follow, "./internal/follow"], cwd=ROOT / "clients/go"
    )

    async def story() -> tuple[str, lockstep.FeedTransaction]:
        async with asyncio.timeout(TIMEOUT_S), await lockstep.connect(cluster.endpoint) as client:
            feed = client.feed(prefixes=["{house}"])
            start = (await anext(feed)).cursor
            await client.execute(lockstep.Update().put("other", 1))
            done = await client.execute(trade(0), id="sale")
            [fed] = await anext(page.transactions async for page in feed if page.transactions)
            assert (fed.position, fed.id, fed.args[:2]) == (
                done.position,
                b"sale",
                [b"ann", b"bob"],
            )
            for cursor, code in [("1.0", "changes_gone"), ("99999999999", "history_changed")]:
                with pytest.raises(lockstep.Refused, match=code):
                    await anext(client.feed(cursor))
                go = subprocess.run(
                    [follow, cluster.endpoint, cursor], capture_output=True, timeout=TIMEOUT_S
                )
                assert f"refused ({code})" in go.stderr.decode()
            return start, fed

    start, fed = asyncio.run(story())
    assert fed.writes == [
        FeedWrite(b"{ann}/coins", b"1000000", b"1000009", None),
        FeedWrite(b"{ann}/i/axe", b"", None, None),
        FeedWrite(b"{bob}/coins", b"1000000", b"999990", None),
        FeedWrite(b"{bob}/i/axe", None, b"", None),
        FeedWrite(b"{house}/coins", None, None, 1),
    ]
    go = subprocess.Popen(
        [follow, cluster.endpoint, start, "{house}"], stdout=subprocess.PIPE, text=True
    )
    cluster.processes.append(go)
    assert go.stdout
    got = json.loads(go.stdout.readline())
    assert (got["ID"], got["Procedure"], got["Position"]["Epoch"]) == (
        "sale",
        fed.procedure,
        fed.position.epoch,
    )
    assert got["Writes"][3:] == [
        {"Key": "{bob}/i/axe", "Before": None, "After": "", "Deposit": None},
        {"Key": "{house}/coins", "Before": None, "After": None, "Deposit": 1},
    ]

    with closing(Story(cluster, built("typescript"))) as typescript:
        read = {"op": "feed", "prefixes": ["{house}"], "count": 1}
        cursors = [start, "1.0", "99999999999"]
        got, gone, ahead = typescript.ask([read | {"cursor": cursor} for cursor in cursors])
    assert (gone["code"], ahead["code"]) == ("changes_gone", "history_changed")
    assert (got["fed"], got["last"]["id"], got["last"]["procedure"]) == (1, "sale", fed.procedure)
    assert got["last"]["writes"][3:] == [
        ["{bob}/i/axe", None, "", None],
        ["{house}/coins", None, None, "1"],
    ]


def test_postgres_gets_each_trade_once_whatever_restarts(
    cluster: Cluster, postgres: Postgres
) -> None:
    def start_example() -> "subprocess.Popen[str]":
        script = str(ROOT / "examples/trade-history/history.py")
        env = cluster.env | {"PYTHONPATH": str(ROOT / "clients/python/src")}
        command = [sys.executable, script, cluster.endpoint, postgres.address]
        cluster.processes.append(subprocess.Popen(command, env=env, text=True))
        return cluster.processes[-1]

    def await_progress() -> None:
        count = postgres.rows("SELECT count(*) FROM trades")
        eventually(lambda: postgres.rows("SELECT count(*) FROM trades") != count)

    def faults(example: "subprocess.Popen[str]") -> None:
        for zone in range(3):
            cluster.kill(f"seq-0-{zone}")
            cluster.kill(f"rep-0-{zone}")
            await_progress()
            example.kill()
            cluster.heal()
            example = start_example()
            await_progress()
        postgres.crash()
        assert example.wait(TIMEOUT_S) == 1
        postgres.start()
        start_example()

    example, told = start_example(), list[tuple[object, ...]]()
    eventually(lambda: postgres.rows("SELECT to_regclass('feed_cursors')") != [(None,)])
    eventually(lambda: postgres.rows("SELECT cursor FROM feed_cursors") != [("",)])

    async def trade_through_faults() -> None:
        async with await lockstep.connect(cluster.endpoint) as client:
            mischief = asyncio.create_task(asyncio.to_thread(faults, example))
            for number in itertools.takewhile(lambda _: not mischief.done(), itertools.count()):
                id = f"order-{number}".encode()
                at = (await client.execute(trade(number), id=id, timeout=TIMEOUT_S)).position
                told.append((at.epoch, at.index, id, "bob" if number % 2 else "ann", 10))
            await mischief

    asyncio.run(trade_through_faults())
    query = "SELECT epoch, index, request_id, seller, price FROM trades ORDER BY epoch, index"
    eventually(lambda: postgres.rows(query)[-1] == told[-1])
    assert postgres.rows(query) == told


def test_readers_of_single_tags_miss_nothing_while_they_keep_up(cluster: Cluster) -> None:
    async def read(feed: AsyncIterator[lockstep.FeedPage], count: int) -> list[bytes | None]:
        values: list[bytes | None] = []
        while len(values) < count:
            values += [it.writes[0].after for it in (await anext(feed)).transactions]
        return values

    async def story() -> None:
        async with asyncio.timeout(TIMEOUT_S), await lockstep.connect(cluster.endpoint) as client:
            feeds = [client.feed(prefixes=[f"{{t{tag}}}/", "{none}"]) for tag in range(5)]
            await asyncio.gather(*map(anext, feeds))
            reading = asyncio.gather(*(read(feed, 20) for feed in feeds))
            for number in range(100):
                await client.execute(lockstep.Update().put(f"{{t{number % 5}}}/last", number))
            assert await reading == [[b"%d" % it for it in range(tag, 100, 5)] for tag in range(5)]

    asyncio.run(story())
