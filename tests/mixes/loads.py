"""The traffic that `lockstep bench` cannot send, counted as the benchmark counts its own.

A request is sent when it is due, however many are unanswered, and its wait runs from then. A
request without an outcome has failed, and is infinitely slow.
"""

import asyncio
import json
import math
import random
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from http.client import HTTPConnection
from itertools import count, islice
from time import monotonic, sleep

from xxhash import xxh3_64_intdigest

from cluster import Json
from lockstep import Call, Client, Error, Operation, Read, Update

# Longer than a huge request may wait for admission, so that its refusal is seen.
TIMEOUT_S = 5
OUTAGE_AT_S = 1
# The loads place their keys for this many partitions.
PARTITIONS = 3


@dataclass(frozen=True)
class Figures:
    """One class of traffic, with the names and meanings of the benchmark's JSON."""

    sent: int
    committed: int
    failed: int
    p50_ms: float
    p99_ms: float
    reasons: dict[str, int]


async def tally(requests: Sequence[tuple[float, Awaitable[str]]]) -> Figures:
    """Each request is the time when it is due, and its answer as `status: code`."""

    async def timed(due: float, request: Awaitable[str]) -> tuple[float, str]:
        answer = await request
        has_outcome = answer.startswith(("committed", "aborted"))
        return 1000 * (monotonic() - due) if has_outcome else math.inf, answer

    ended = await asyncio.gather(*(timed(*request) for request in requests))
    waits, reasons = sorted(ms for ms, _ in ended), Counter(answer for _, answer in ended)
    sent, committed = len(ended), reasons.pop("committed", 0)
    p50_ms, p99_ms = waits[sent // 2], waits[sent * 99 // 100]
    return Figures(sent, committed, waits.count(math.inf), p50_ms, p99_ms, reasons)


@dataclass(frozen=True)
class Steady:
    """A Poisson process, sent with the Python client."""

    name: str
    per_s: float
    make: Callable[[], Operation]
    setup: Sequence[Update] = ()
    second_token: bool = False

    async def send(self, client: Client, seconds: int) -> Figures:
        async def request(due: float) -> str:
            await asyncio.sleep(due - monotonic())
            try:
                await client.execute(self.make(), timeout=due + TIMEOUT_S - monotonic())
            except Error as error:
                return f"{type(error).__name__.lower()}: {error.code}"
            return "committed"

        # Given their number, the arrivals of a Poisson process are uniform.
        start = monotonic()
        dues = [start + random.uniform(0, seconds) for _ in range(round(self.per_s * seconds))]
        return await tally([(due, request(due)) for due in dues])


@dataclass(frozen=True)
class InFlight:
    """Large requests that arrive at set moments, each through the next sequencer.

    A sequencer soon notices an outage and refuses such a request, sooner than megabytes can be
    sent. So all but the last byte is sent beforehand, which only plain HTTP allows.
    """

    name: str
    path: str
    make: Callable[[int], Json]
    """The body of the request of this number."""
    after_s: Sequence[float]
    """For each request, how long after the start of the outage it arrives. It may be negative."""
    setup: Sequence[Update] = ()

    async def send(self, sequencers: Sequence[str], outage: Future[float]) -> Figures:
        """`outage` gives the time when the replicas were paused. A timer could be before that."""
        dues = [monotonic() + OUTAGE_AT_S + after_s for after_s in self.after_s]

        def request(number: int) -> str:
            due, address = dues[number], sequencers[number % len(sequencers)]
            sleep(max(0, due - OUTAGE_AT_S - monotonic()))
            body = json.dumps(self.make(number) | {"timeout_ms": 1000 * TIMEOUT_S}).encode()
            try:
                with closing(HTTPConnection(address, timeout=2 * TIMEOUT_S)) as link:
                    link.request("POST", self.path, body[:-1], {"content-length": str(len(body))})
                    if self.after_s[number] >= 0:
                        due = outage.result(TIMEOUT_S) + self.after_s[number]
                    sleep(max(0, due - monotonic()))
                    link.send(body[-1:])
                    answer = json.load(link.getresponse())
            except OSError:
                return "unknown: disconnected"
            code = answer.get("reason", {}).get("code")
            return f"{answer['status']}: {code}" if code else str(answer["status"])

        with ThreadPoolExecutor(len(dues)) as pool:
            answers = (asyncio.wrap_future(pool.submit(request, at)) for at in range(len(dues)))
            return await tally(list(zip(dues, answers, strict=True)))


def tags(stem: str, partition: int, wanted: int = 1) -> list[str]:
    """Tags that lie in one partition, by the formula of docs/api.md."""
    names = (f"{stem}{number}" for number in count())
    here = (n for n in names if xxh3_64_intdigest(n.encode()) % 16384 % PARTITIONS == partition)
    return list(islice(here, wanted))


def key(tag: str, rest: object) -> str:
    return f"{{{tag}}}/{rest}"


def puts(keys: Sequence[str], value: bytes | int) -> Update:
    update = Update()
    for each in keys:
        update.put(each, value)
    return update


def wallets(players: Sequence[str]) -> Update:
    return puts([key(player, "coins") for player in players], 1_000_000)


def transfers() -> Steady:
    """Checkout between partitions 0 and 1, among players whom no other request names."""
    sides = [tags("shopper", partition, 2000) for partition in (0, 1)]

    def make() -> Operation:
        pair = [random.choice(side) for side in random.sample(sides, 2)]
        return Call("marketplace.transfer", [*pair, "1"], writes=[key(p, "coins") for p in pair])

    return Steady("transfer", 200, make, setup=[wallets(side) for side in sides])


def dashboard() -> Steady:
    """A second token, which is read-only and nearly idle."""
    return Steady("dashboard", 1, lambda: Read([key("ann", "coins")]), second_token=True)


def profile_reads(*partitions: int) -> Steady:
    """Each read takes one of 50 values of 100 KB from each of the partitions."""
    sides = [[key(tag, "page") for tag in tags("profile", it, 50)] for it in partitions]
    rows = [puts(keys, b"x" * 100_000) for keys in zip(*sides, strict=True)]
    return Steady("profile_read", 300, lambda: Read([random.choice(it) for it in sides]), rows)


def bulk_load() -> Steady:
    """New rows in the batches that docs/fairness.md recommends: 190 keys and 170 KB."""
    batches = count()

    def make() -> Operation:
        tag = f"bulk{next(batches)}"
        return puts([key(tag, row) for row in range(190)], random.randbytes(900))

    return Steady("bulk_load", 50, make)


def discovery(keys: int, per_s: float) -> Steady:
    """A swap that declares none of its wallets. Only this load changes them."""
    players = [f"guild{keys}-{number}" for number in range(keys)]
    pairs = zip(players[::2], players[1::2], strict=True)
    swap = Call("marketplace.swap", [part for pair in pairs for part in ("coins", *pair, "1")])
    return Steady(f"discover_{keys}", per_s, lambda: swap, setup=[wallets(players)])


def large_rows(guilds: Sequence[str], rows: int) -> list[Update]:
    return [puts([key(tag, row)], b"x" * 250_000) for tag in guilds for row in range(rows)]


def exports(after_s: Sequence[float], *, stuck: bool = False, names_last: bool = False) -> InFlight:
    """Reads of 7 MB from partition 1. Partition 0 has most of their keys, and so runs them."""
    (host,), guilds, (last,) = tags("export", 0), tags("export", 1, 3), tags("export", 2)

    def make(number: int) -> Json:
        prefixes = [key(guilds[number % len(guilds)], "")] + [key(last, "")] * names_last
        keys = [key(host, row) for row in range(3)]
        # `saved_only` asks for the full allowance. With less, a stuck read would be lent nothing.
        return {"keys": keys, "prefixes": prefixes, "saved_only": stuck}

    return InFlight("export", "/v1/read", make, after_s, large_rows(guilds, 28))


def adds(tag: str, rows: int) -> list[Json]:
    return [{"key": key(tag, row), "add": 1} for row in range(rows)]


def blocker() -> InFlight:
    """A small update with partition 2, which locks the keys of partition 0 that `exports` read."""
    mutations = adds(tags("export", 0)[0], 3) + adds(tags("export", 2)[0], 1)
    return InFlight("blocker", "/v1/update", lambda _: {"mutations": mutations}, [0.02])


def audits() -> InFlight:
    """Updates that each check 7.75 MB on one partition, and run on the other.

    The first waits behind a small update with partition 2, and four wait behind the first. Their
    loans then fill partition 0's sent log, just as an unrelated audit has booked its inbox.
    """
    on_0, on_1 = tags("audit", 0, 6), tags("audit", 1, 7)

    def audit(checked: str, own: str, *written: str) -> Json:
        checks = [{"key": key(checked, row), "exists": True} for row in range(31)]
        mutations = adds(own, 62) + [add for tag in written for add in adds(tag, 1)]
        return {"checks": checks, "mutations": mutations, "saved_only": True}

    trade = {"mutations": adds(on_0[4], 3) + adds(tags("audit", 2)[0], 1)}
    first, unrelated = audit(on_1[5], on_0[4], *on_1[:4]), audit(on_1[6], on_0[5])
    # Too large a return for the room that the sent log keeps for light requests.
    unrelated["mutations"].append({"key": key(on_1[4], "report"), "put": "x" * 70_000})
    behind = [audit(on_0[number], on_1[number]) for number in range(4)]
    bodies = [trade, first, behind[0], unrelated, *behind[1:]]
    after_s = [0.02, 0.04, 0.06, 0.08, 0.09, 0.09, 0.09]
    rows = large_rows(on_0[:4] + on_1[5:], 31)
    return InFlight("audit", "/v1/update", bodies.__getitem__, after_s, rows)


def imports(sequencers: int) -> InFlight:
    """Updates that put 6 MB on partition 0, and count their rows on partition 2."""
    guilds, counters = tags("import", 0, sequencers), tags("import", 2, sequencers)

    def make(number: int) -> Json:
        rows = [{"key": key(guilds[number], row), "put": "x" * 250_000} for row in range(24)]
        return {"mutations": [*rows, {"key": key(counters[number], "rows"), "add": 24}]}

    # The lead is time enough to parse and admit megabytes, and too little to order and run them.
    return InFlight("import", "/v1/update", make, [-0.06] * sequencers)
