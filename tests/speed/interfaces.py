"""Times trades, reads and the feed through HTTP, the program and each client.

Run it with target/python/bin/python, after `make test-clients`. It prints medians in milliseconds.
The arguments may name some interfaces. A client's time includes its `conform` program's JSON.
"""

import http.client
import json
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import count
from pathlib import Path
from urllib.parse import quote

ROOT = Path(__file__).parents[2]
sys.path[:0] = [str(ROOT / "tests"), str(ROOT / "tests/end-to-end")]

from cluster import Cluster, Json, running  # noqa: E402
from speed.pages import Send, load, page, through_client, through_http, through_program  # noqa: E402

PAIRS = 5000
CALLERS = 64
# The program starts a process for each request.
PROGRAM_MAX_REQUESTS = 64


class Market:
    """Pairs of players. Each trade passes a pair's sword back, so none can commit twice."""

    def __init__(self, send: Send) -> None:
        self._turns = [count() for _ in range(PAIRS)]
        players = [[f"a{n}", "1000", "sword", ""] for n in range(PAIRS)]
        players += [[f"b{n}", "1000"] for n in range(PAIRS)]
        create = {"op": "call", "procedure": "marketplace.create_player"}
        for start in range(0, len(players), 500):
            check(
                send({"all": [create | {"args": it} for it in players[start : start + 500]]}), 500
            )

    def trade(self, pair: int) -> Json:
        names = [f"a{pair}", f"b{pair}"][:: -1 if next(self._turns[pair]) % 2 else 1]
        writes = [f"{{{name}}}/{row}" for name in names for row in ("coins", "i/sword")]
        args = [*names, "sword", "1"]
        return {"op": "call", "procedure": "marketplace.trade", "args": args, "writes": writes}

    def trades(self, pairs: int) -> Json:
        return {"all": [self.trade(pair) for pair in range(pairs)]}


def check(answer: Json, size: int) -> None:
    """The answer must hold `size` commits, rows or transactions."""
    answers = answer.get("all", [answer])
    failed = [it for it in answers if it["status"] != "committed"]
    assert not failed, failed[0]
    assert answer.get("fed", len(answer.get("rows") or answers)) == size


def with_callers(make: Callable[[], Send], feed: Send, stack: ExitStack) -> Send:
    callers = [make() for _ in range(CALLERS)]
    threads = stack.enter_context(ThreadPoolExecutor(CALLERS))

    def send(request: Json) -> Json:
        if "all" not in request:
            return feed(request) if request["op"] == "feed" else callers[0](request)
        shares = threads.map(
            lambda n: list(map(callers[n], request["all"][n::CALLERS])), range(CALLERS)
        )
        return {"all": [answer for share in shares for answer in share]}

    return send


def interfaces(cluster: Cluster, stack: ExitStack) -> dict[str, Callable[[], Send]]:
    def feed_by_http(request: Json) -> Json:
        connection, cursor, fed = http.client.HTTPConnection(cluster.endpoint), request["cursor"], 0
        while fed < request["count"]:
            connection.request("GET", f"/v1/changes?from={quote(cursor)}")
            reply = json.load(connection.getresponse())
            cursor, fed = reply["cursor"], fed + len(reply["transactions"])
        return {"status": "committed", "fed": fed}

    def feed_by_program(request: Json) -> Json:
        lines = cluster.run("changes", "--json", "--from", request["cursor"], "--to", "now")
        return {"status": "committed", "fed": lines.count("\n")}

    def client(*command: object) -> Callable[[], Send]:
        return lambda: through_client([str(word) for word in command], cluster, stack)

    go = ROOT / "target/go/conform-timed"
    subprocess.check_call(["go", "build", "-o", go, "./internal/conform"], cwd=ROOT / "clients/go")
    return {
        "HTTP": lambda: with_callers(lambda: through_http(cluster), feed_by_http, stack),
        "program": lambda: with_callers(lambda: through_program(cluster), feed_by_program, stack),
        "Rust": client(ROOT / "target/release/examples/conform"),
        "Go": client(go),
        "TypeScript": client("node", ROOT / "clients/typescript/dist/test/conform.js"),
        "Python": client(sys.executable, ROOT / "clients/python/tests/conform.py"),
    }


def median_ms(send: Send, make: Callable[[], Json], size: int) -> float:
    times = []
    for _ in range(21 if size < CALLERS else 5):
        request, start = make(), time.perf_counter()
        answer = send(request)
        times.append(1000 * (time.perf_counter() - start))
        check(answer, size)
    return statistics.median(times)


def main() -> None:
    with running("--partitions", "2", quiet=True) as cluster, ExitStack() as stack:
        cluster.run("deploy", str(ROOT / "examples/marketplace/marketplace.wasm"))
        cluster.run("config", "--recording", "on")
        load(cluster, ["board"], 50_000)
        available = interfaces(cluster, stack)
        loader = available["Rust"]()
        market = Market(loader)

        def read(keys: int) -> Json:
            return {"op": "read", "keys": [f"{{board}}/{row:07}" for row in range(keys)]}

        def feed(trades: int) -> Json:
            epoch, index = min(it["position"] for it in loader(market.trades(trades))["all"])
            return {"op": "feed", "cursor": f"{epoch}.{index}", "count": trades}

        cases: dict[str, tuple[Callable[[], Json], int]] = {
            "1 trade": (lambda: market.trade(0), 1),
            "64 trades": (lambda: market.trades(64), 64),
            "5,000 trades": (lambda: market.trades(PAIRS), PAIRS),
            "page of 20": (lambda: page("board", 20), 20),
            "page of 16,000": (lambda: page("board", 16_000), 16_000),
            "2 keys": (lambda: read(2), 2),
            "4,000 keys": (lambda: read(4000), 4000),
            "feed of 10": (lambda: feed(10), 10),
            "feed of 5,000": (lambda: feed(PAIRS), PAIRS),
        }
        print("| | " + " | ".join(cases) + " |")
        for name in sys.argv[1:] or available:
            send, cells = available[name](), []
            for case, (make, size) in cases.items():
                is_too_long = name == "program" and "trades" in case and size > PROGRAM_MAX_REQUESTS
                is_the_programs = name == "Rust" and "feed" in case
                cells.append(
                    "-" if is_too_long or is_the_programs else f"{median_ms(send, make, size):.1f}"
                )
            print(f"| {name} | " + " | ".join(cells) + " |", flush=True)


if __name__ == "__main__":
    main()
