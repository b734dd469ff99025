"""Time and random numbers on a real cluster, with the module from docs/procedures.md."""

import json
import subprocess
import time
import urllib.error
import urllib.request
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import ROOT, TIMEOUT_S, Cluster, Json, running
from test_docs import BLOCK

DAY_MS = 86_400_000
PROBES = """
export function clock(args: Args): Bytes {
  check(Date.now() == now(), "two clocks");
  return decimal(now());
}
// Modules that an earlier kit built import `seed` for `Math.random()`.
export function fraction(args: Args): Bytes {
  return decimal(<i64>(reinterpret<u64>(seed()) % 1000000000000000));
}
export function die(args: Args): Bytes {
  return decimal(random.between(1, 6));
}
export function scatter(args: Args): Bytes {
  const key = text("{%}/found", decimal(random.bits()));
  db.put(key, args[0]);
  return key;
}
"""


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    blocks = BLOCK.findall((ROOT / "docs/procedures.md").read_text())
    [source] = [body for _, _, body in blocks if "function buy_box" in body]
    with running("--partitions", "2") as cluster:
        project = cluster.folder.parent / "rewards"
        cluster.run("new", str(project))
        (project / "index.ts").write_text(source + PROBES)
        build = "npm install -s --no-audit --prefer-offline && npm run -s build"
        subprocess.check_call(build, shell=True, cwd=project)
        cluster.run("deploy", str(project / "rewards.wasm"))
        yield cluster


def call(cluster: Cluster, procedure: str, *args: str, **fields: object) -> Json:
    body = json.dumps({"procedure": f"rewards.{procedure}", "args": args, **fields}).encode()
    url, headers = f"http://{cluster.endpoint}/v1/call", {"content-type": "application/json"}
    try:
        reply = urllib.request.urlopen(urllib.request.Request(url, body, headers), None, TIMEOUT_S)
    except urllib.error.HTTPError as error:
        reply = error
    with reply:
        return dict(json.load(reply))


def test_time_follows_the_clock_and_never_goes_back_while_sequencers_are_killed(
    cluster: Cluster,
) -> None:
    times = []
    for victim in ["leader", "seq-0-0", "seq-0-1", "seq-0-2"]:
        before_ms = time.time() * 1000
        times.append(int(cluster.run("call", "rewards.clock")))
        assert before_ms - 2000 < times[-1] < time.time() * 1000 + 2000
        cluster.kill(victim)
        cluster.heal()
    assert times == sorted(times)


def test_a_crowd_of_claims_gets_one_reward_for_each_day(cluster: Cluster) -> None:
    def claim(_: int) -> str:
        return str(
            call(cluster, "daily", "ann", writes=["{ann}/reward_day", "{ann}/gems"])["status"]
        )

    first_day = int(call(cluster, "clock")["result"]) // DAY_MS
    with ThreadPoolExecutor(8) as pool:
        statuses = Counter(pool.map(claim, range(24)))
    day = int(cluster.run("get", "{ann}/reward_day"))
    # Midnight may pass meanwhile.
    assert 1 <= statuses["committed"] <= 1 + day - first_day
    assert statuses["committed"] + statuses["aborted"] == 24
    assert int(cluster.run("get", "{ann}/gems")) == 25 * statuses["committed"]

    cluster.run("put", "{ann}/reward_day", str(day - 1))
    assert claim(0) == "committed"


def test_a_caller_who_accepts_only_crowns_pays_for_every_box(cluster: Cluster) -> None:
    cluster.run("put", "{bob}/gems", "600")
    prizes: Counter[str] = Counter()
    for _ in range(60):
        bought = call(cluster, "buy_box", "bob", writes=["{bob}/box", "{bob}/gems"])
        assert bought["status"] == "committed"
        picky = [
            call(cluster, "open_box", "bob", writes=["{bob}/box", "{bob}/items/crown"])
            for _ in range(3)
        ]
        if picky[0]["status"] == "committed":
            prizes[picky[0]["result"]] += 1
        else:
            assert [answer["reason"]["code"] for answer in picky] == ["undeclared_key"] * 3
            prizes[call(cluster, "open_box", "bob", discover=True)["result"]] += 1
    assert cluster.run("get", "{bob}/gems") == "0\n"
    assert prizes["crown"] < 25 and prizes["sword"] > 0 and prizes["stick"] > 15
    for prize, count in prizes.items():
        assert int(cluster.run("get", f"{{bob}}/items/{prize}")) == count


def test_a_repeat_rolls_the_same_and_no_other_request_or_trial_does(cluster: Cluster) -> None:
    rolls = [call(cluster, "fraction", id=f"roll-{number}")["result"] for number in range(20)]
    assert rolls == [call(cluster, "fraction", id=f"roll-{it}")["result"] for it in range(20)]
    assert all(0 <= int(roll) < 10**15 for roll in rolls)

    def tried(*flags: str) -> str:
        module = str(cluster.folder.parent / "rewards/rewards.wasm")
        return str(json.loads(cluster.run("try", module, "fraction", "--json", *flags))["result"])

    assert tried("--seed", "1") == tried("--seed", "1")
    rolls += [tried(), tried(), tried("--seed", "0"), tried("--seed", "1")]
    rolls += [call(cluster, "fraction")["result"] for _ in range(20)]
    assert len(set(rolls)) == len(rolls)


def test_a_die_shows_all_its_faces_and_no_other(cluster: Cluster) -> None:
    assert {call(cluster, "die")["result"] for _ in range(200)} == set("123456")


def test_a_key_that_a_roll_chooses_is_discovered_and_replicas_agree(cluster: Cluster) -> None:
    for number in map(str, range(10)):
        key = call(cluster, "scatter", number, discover=True)["result"]
        assert cluster.run("get", key) == f"{number}\n"
    cluster.run("verify")
