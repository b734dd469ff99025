"""Times ranges and timers through HTTP, the program and each client, on small and large inputs.

Run it with target/python/bin/python, after `make build`. It prints medians in milliseconds.
"""

import http.client
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from pathlib import Path

ROOT = Path(__file__).parents[2]
sys.path[:0] = [str(ROOT / "tests/end-to-end"), str(ROOT / "clients/python/src")]

from cluster import Cluster, Json, eventually, running  # noqa: E402
from test_game import build_game, numbers  # noqa: E402

LARGE = 1_000_000
Send = Callable[[Json], Json]


def load(cluster: Cluster, tags: Iterable[str], rows: int) -> None:
    with tempfile.NamedTemporaryFile("w", suffix=".csv", dir=cluster.folder.parent) as file:
        file.write("key,value\n")
        file.writelines(f"{{{tag}}}/{row:07},p{row}\n" for tag in tags for row in range(rows))
        file.flush()
        cluster.run("import", file.name)


def through_http(cluster: Cluster) -> Send:
    connection = http.client.HTTPConnection(cluster.endpoint)

    def send(request: Json) -> Json:
        if request["op"] == "delete_prefix":
            mutations, total = [{"key": request["key"], "delete_first": 1000}], 0
            while deleted := int(send({"op": "update", "mutations": mutations})["result"]):
                total += deleted
            return {"deleted": total}
        body = {name: value for name, value in request.items() if name != "op"}
        connection.request("POST", f"/v1/{request['op']}", json.dumps(body))
        return dict(json.load(connection.getresponse()))

    return send


def through_program(cluster: Cluster) -> Send:
    def send(request: Json) -> Json:
        if request["op"] == "call":
            words = ["call", request["procedure"], *request["args"]]
            words += [f"--write={key}" for key in request.get("writes", [])]
        elif request["op"] == "delete_prefix":
            words = ["delete", "--prefix", request["key"]]
        else:
            flags = (f"--{name}={value}" for name, value in request.get("ranges", [{}])[0].items())
            words = ["get", *request["keys"], *flags]
        return dict(json.loads(cluster.run(*words, "--json")))

    return send


def through_client(command: list[str], cluster: Cluster, stack: ExitStack) -> Send:
    env, pipe = cluster.env | {"PYTHONPATH": str(ROOT / "clients/python/src")}, subprocess.PIPE
    process = stack.enter_context(
        subprocess.Popen([*command, cluster.endpoint], env=env, stdin=pipe, stdout=pipe, text=True)
    )
    output = process.stdout
    assert output and output.readline() == "{}\n"

    def send(request: Json) -> Json:
        requests = [each | {"timeout_ms": 60_000} for each in request.get("all", [request])]
        print(json.dumps(requests), file=process.stdin, flush=True)
        answers = json.loads(output.readline())
        return {"all": answers} if "all" in request else dict(answers[0])

    return send


def page(tag: str, limit: int, after: int | None = None, keys: Iterable[str] = ()) -> Json:
    start = {} if after is None else {"after": f"{{{tag}}}/{after:07}"}
    ranges = [{"prefix": f"{{{tag}}}/", "limit": limit, **start}]
    return {"op": "read", "keys": list(keys), "ranges": ranges}


def median_ms(send: Send, requests: Iterable[Json], count: int | None) -> float:
    """Checks that each answer has `count` rows, or has deleted as many."""
    times = []
    for request in requests:
        start = time.perf_counter()
        answer = send(request)
        times.append(1000 * (time.perf_counter() - start))
        assert answer.get("status", "committed") == "committed", answer
        assert count in (None, answer.get("deleted", len(answer.get("rows", [])))), answer
    return statistics.median(times)


def time_interfaces(cluster: Cluster, senders: dict[str, Send]) -> None:
    # Most keys are then on one other partition, so that the page is lent to it.
    elsewhere = [f"{{bob}}/{number}" for number in range(3)]
    for key in elsewhere:
        cluster.run("put", key, "1")
    cases: dict[str, tuple[Callable[[str], Json], int, int | None]] = {
        "20 of 100 rows": (lambda _: page("small", 20), 21, 20),
        "20 of a million": (lambda _: page("ann", 20), 21, 20),
        "20 of a million, cold": (lambda _: page("ann", 20, random.randrange(LARGE - 30)), 21, 20),
        "20 of a million, lent": (lambda _: page("ann", 20, keys=elsewhere), 21, 23),
        "16,000 of a million": (lambda _: page("ann", 16_000), 11, 16_000),
        "delete 100 rows": (lambda it: {"op": "delete_prefix", "key": f"{{{it}.s}}"}, 1, 100),
        "delete 50,000": (lambda it: {"op": "delete_prefix", "key": f"{{{it}}}"}, 1, 50_000),
        "set a timer": (lambda it: arm(it, 3_600_000), 21, None),
    }
    print("| |", " | ".join(senders), "|")
    for case, (make, repeats, count) in cases.items():
        times = [
            median_ms(send, [make(name) for _ in range(repeats)], count)
            for name, send in senders.items()
        ]
        print(f"| {case} |", " | ".join(f"{it:.1f}" for it in times), "|", flush=True)


def arm(name: str, delay_ms: int) -> Json:
    return {"op": "call", "procedure": "game.arm", "args": [name, str(delay_ms)]}


def time_timers(cluster: Cluster, send: Send, count: int, spread_ms: int) -> None:
    names, first_s = [f"t{count}.{it}" for it in range(count)], time.time() + 1 + count / 2000
    unset = list(names)
    while unset:
        some, unset = unset[:100], unset[100:]
        delay_ms = int(1000 * (first_s - time.time()))
        answers = send({"all": [arm(it, delay_ms + random.randint(0, spread_ms)) for it in some]})
        unset += [a for a, b in zip(some, answers["all"], strict=True) if b["status"] == "refused"]
    time.sleep(max(0, first_s - time.time()))
    late: list[int] = []
    for start in range(0, count, 1000):
        some = names[start : start + 1000]
        while len(found := numbers(cluster, some, "late")) < len(some):
            time.sleep(0.5)
        late += found
        assert set(numbers(cluster, some, "rings")) == {1}
    print(f"{count} timers in {spread_ms} ms: late by {statistics.median(late)}, most {max(late)}")


def empty_caches(cluster: Cluster) -> None:
    replicas = [name for name in cluster.nodes if name.startswith("rep")]
    for name in replicas:
        cluster.stop(name)
    cluster.heal()
    eventually(lambda: "rows" in through_http(cluster)(page("small", 1)))


def main() -> None:
    with running("--partitions", "2", quiet=True) as cluster, ExitStack() as stack:
        go = str(cluster.folder.parent / "conform")
        build = ["go", "build", "-o", go, "./internal/conform"]
        subprocess.check_call(build, cwd=ROOT / "clients/go")
        cluster.run("deploy", str(build_game(cluster.folder.parent / "game")))
        clients = {
            "Python": [sys.executable, str(ROOT / "clients/python/tests/conform.py")],
            "Go": [go],
            "Rust": [str(ROOT / "target/release/examples/conform")],
        }
        names = ["HTTP", "program", *clients]
        load(cluster, ["small", *(f"{name}.s" for name in names)], 100)
        load(cluster, names, 50_000)
        load(cluster, ["ann"], LARGE)
        empty_caches(cluster)
        senders = {"HTTP": through_http(cluster), "program": through_program(cluster)}
        senders |= {name: through_client(it, cluster, stack) for name, it in clients.items()}
        time_interfaces(cluster, senders)
        time_timers(cluster, senders["Rust"], 100, 3000)
        time_timers(cluster, senders["Rust"], 20_000, 0)

        for digit in range(9):
            cluster.run("delete", "--prefix", f"{{ann}}/0{digit}")
        for state in ("cached", "cold", "cold again"):
            if state != "cached":
                empty_caches(cluster)
            send = through_http(cluster)
            send(page("ann", 20, LARGE - 30))
            first_ms = median_ms(send, [page("ann", 20)], 20)
            print(f"20 rows behind 900,000 deleted ones, {state}: {first_ms:.1f}", flush=True)
            time.sleep(5)


if __name__ == "__main__":
    main()
