"""Runs honest loads beside checkout, and fails if checkout is refused. README.md has the rules."""

import argparse
import asyncio
import json
import random
import signal
import ssl
import subprocess
import sys
from asyncio.subprocess import PIPE
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from contextlib import AsyncExitStack, suppress
from dataclasses import dataclass, field, fields, replace
from functools import partial
from pathlib import Path
from time import monotonic
from urllib.request import Request, urlopen

from cluster import BLOCKS, LOCKSTEP, PORTS, Cluster, running
from loads import OUTAGE_AT_S, TIMEOUT_S, Figures, InFlight, Steady
from lockstep import Client, Refused, Update, connect
from table import MIXES, SMALL, Mix

CHECKOUT = ("trade", "transfer")
NOT_ADMITTED = ("refused", "unknown: disconnected")
# A tenth of the usual number, since loading and checking those would take longer than the mixes.
PLAYERS_PER_PARTITION = 20_000
# How the benchmark writes an infinite wait.
NEVER_MS = 1e9


@dataclass
class Result:
    classes: dict[str, Figures] = field(default_factory=dict)
    problems: list[str] = field(default_factory=list)
    """What the benchmark's final check found."""
    note: str = ""
    evidence: int | None = None
    """The last value of the counter that the mix names."""
    readmitted: int = 0
    """The runs that passed their allowance, after the first second."""

    def describe_evidence(self, mix: Mix) -> str:
        if mix.evidence is None or self.evidence is None:
            return ""
        node, name = mix.evidence
        return f"{name} of {node} was {self.evidence} at the end"

    def misses(self, mix: Mix) -> list[str]:
        misses = [f"the final check: {problem}" for problem in self.problems]
        if mix.trades_per_s and "trade" not in self.classes:
            misses.append("no trade was sent")
        if self.evidence is not None and self.evidence < mix.min_evidence:
            misses.append(f"the mix did not meet its case, which takes {mix.min_evidence} or more")
        in_flight = [load.name for load in mix.loads if isinstance(load, InFlight)]
        for name, it in self.classes.items():
            kept_out = sum(n for why, n in it.reasons.items() if why.startswith(NOT_ADMITTED))
            if name in in_flight and kept_out == it.sent:
                misses.append(f"no {name} was admitted, so the outage held none up")
            if name in CHECKOUT and (it.failed or it.committed < 0.99 * it.sent):
                misses.append(f"{it.sent - it.committed} of {it.sent} {name}s did not commit")
            if name.startswith("discover") and not it.committed:
                misses.append(f"no call of {name} committed")
            # Their keys never change, and the client has retried each until its timeout.
            elif name.startswith("discover") and (stale := it.reasons.get("refused: stale")):
                misses.append(f"{stale} calls of {name} were refused at every attempt")
        return misses


def bench_flags(mix: Mix, seed: int) -> list[str]:
    flags = (
        f"bench --json --seed {seed} --players {PLAYERS_PER_PARTITION * mix.partitions} --warmup 1 "
        f"--rate {mix.trades_per_s} --seconds {mix.seconds} --timeout-ms {1000 * TIMEOUT_S}"
    )
    if mix.down:
        flags += f" --apart {mix.partitions - 1}"
    if mix.down == 3:
        # A trade that waits for the dead partition would lock a player of a healthy one.
        flags += " --cross 0"
    return f"{flags} {mix.bench}".split()


async def outage(cluster: Cluster, mix: Mix, began: Future[float]) -> int | None:
    """Lasts as long as the mix, and returns its evidence."""
    await asyncio.sleep(OUTAGE_AT_S)
    for zone in range(mix.down):
        cluster.pause(f"rep-{mix.partitions - 1}-{zone}")
    began.set_result(monotonic())
    if mix.outage_s:
        asyncio.get_running_loop().call_later(mix.outage_s, cluster.resume)
    await asyncio.sleep(mix.seconds - OUTAGE_AT_S)
    count = await asyncio.to_thread(read_counter, cluster, *mix.evidence) if mix.evidence else None
    cluster.resume()
    return count


def read_counter(cluster: Cluster, node: str, name: str) -> int:
    ca, token = cluster.env.get("LOCKSTEP_CA"), cluster.env.get("LOCKSTEP_TOKEN")
    url = f"{'https' if ca else 'http'}://{cluster.nodes[node]['address']}/v1/status"
    request = Request(url, headers={"Authorization": f"Bearer {token}"} if token else {})
    context = ssl.create_default_context(cafile=ca) if ca else None
    with urlopen(request, timeout=TIMEOUT_S, context=context) as answer:
        return int(json.load(answer)["counters"].get(name, 0))


async def readmissions(cluster: Cluster, mix: Mix) -> int:
    names = [name for name, node in cluster.nodes.items() if node["role"] == "sequencer"]
    totals = []
    # It ends early, since the wide reads of the final check are readmitted.
    for seconds in (1, mix.seconds - 1.5):
        await asyncio.sleep(seconds)
        reads = (asyncio.to_thread(read_counter, cluster, it, "allowance_raised") for it in names)
        totals.append(sum(await asyncio.gather(*reads)))
    return totals[1] - totals[0]


async def insist(client: Client, update: Update) -> None:
    """The client gives up on an overloaded cluster, which a load's set-up must not."""
    for _ in range(100):
        with suppress(Refused):
            await client.execute(update)
            return
        await asyncio.sleep(0.1)
    await client.execute(update)


async def prepare(
    cluster: Cluster,
    load: Steady | InFlight,
    seconds: int,
    outage_began: Future[float],
    stack: AsyncExitStack,
) -> Callable[[], Awaitable[Figures]]:
    """Writes the load's rows, and returns the function that sends the load."""
    ca, token = cluster.env.get("LOCKSTEP_CA"), cluster.env.get("LOCKSTEP_TOKEN")
    if isinstance(load, Steady) and load.second_token:
        token = cluster.run("token", "create", load.name, "--role", "read-only")
    client = await stack.enter_async_context(await connect(cluster.endpoint, ca=ca, token=token))
    for update in load.setup:
        await insist(client, update)
    if isinstance(load, Steady):
        return partial(load.send, client, seconds)
    nodes = cluster.nodes.values()
    sequencers = [node["address"] for node in nodes if node["role"] == "sequencer"]
    return partial(load.send, sequencers, outage_began)


async def measure(cluster: Cluster, mix: Mix, seed: int) -> Result:
    async with AsyncExitStack() as stack:
        began: Future[float] = Future()
        senders = [await prepare(cluster, load, mix.seconds, began, stack) for load in mix.loads]
        bench = await asyncio.create_subprocess_exec(
            cluster.program, *bench_flags(mix, seed), env=cluster.env, stdout=PIPE, stderr=PIPE
        )
        stack.callback(lambda: bench.terminate() if bench.returncode is None else None)
        assert bench.stderr
        try:
            await bench.stderr.readuntil(b"measuring")
        except asyncio.IncompleteReadError as error:
            return Result(problems=[error.partial.decode().strip()])
        sending = asyncio.gather(*(send() for send in senders))
        evidence, readmitted = await asyncio.gather(
            outage(cluster, mix, began), readmissions(cluster, mix)
        )
        figures = await sending
        output, errors = await bench.communicate()

    if not output:
        return Result(problems=[errors.decode().strip()])
    report = json.loads(output)
    classes = {
        name: Figures(*(it[each.name] for each in fields(Figures)))
        for name, it in report["classes"].items()
        if it["sent"]
    }
    classes |= {load.name: it for load, it in zip(mix.loads, figures, strict=True)}
    problems = [] if report["checked"] else [str(report["check"]["problems"])]
    return Result(classes, problems, evidence=evidence, readmitted=readmitted)


def run(program: Path, mix: Mix, seed: int, blocks: range) -> Result:
    """An earlier version may lack a flag. A mix can do without its budget, but not its delay."""
    flags, note = mix.up, ""
    known = subprocess.check_output([program, "up", "--help"], text=True)
    if "--delay-ms" in flags and "--delay-ms" not in known:
        return Result(note="skipped, since it has no --delay-ms")
    if SMALL in flags and "--memory-mb" not in known:
        flags, note = flags.replace(SMALL, ""), "ran without a budget, since it has no --memory-mb"
    flags += f" --partitions {mix.partitions} --lanes {mix.lanes}"
    random.seed(seed)
    with running(*flags.split(), program=program, blocks=blocks, quiet=True) as cluster:
        result = asyncio.run(measure(cluster, mix, seed))
    result.note = note
    return result


def row(name: str, build: str, *numbers: object, rest: str) -> None:
    print(f"  {name:<14}{build:<6}", *(f"{n:>9}" for n in numbers), "", rest, flush=True)


def show(mix: Mix, results: dict[str, Result]) -> None:
    for name in dict.fromkeys(name for result in results.values() for name in result.classes):
        for build, result in results.items():
            if it := result.classes.get(name):
                waits = (
                    "never" if ms >= NEVER_MS else f"{ms:.1f}" for ms in (it.p50_ms, it.p99_ms)
                )
                refused = sum(n for reason, n in it.reasons.items() if reason.startswith("refused"))
                why = ", ".join(f"{n} {reason}" for reason, n in it.reasons.items())
                rate = f"{it.committed / mix.seconds:.1f}"
                row(name, build, it.sent, it.failed, refused, *waits, rate, rest=why)
    for build, result in results.items():
        again = f"{result.readmitted} readmissions after the first second" * (result.readmitted > 0)
        remarks = [result.note, again, result.describe_evidence(mix), *result.misses(mix)]
        for remark in filter(None, remarks):
            print(f"  {build} build: {remark}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"mixes: {', '.join(MIXES)}")
    parser.add_argument("names", nargs="*", metavar="MIX", help="the mixes to run (all)")
    parser.add_argument("--lockstep", type=Path, default=LOCKSTEP, help="the program to judge")
    parser.add_argument("--other", type=Path, help="a program to compare with, which is not judged")
    parser.add_argument("--seed", type=int, default=random.getrandbits(32), help="(a fresh one)")
    parser.add_argument("--port", type=int, help=f"the first of {PORTS} ports (any that are free)")
    parser.add_argument(
        "--delay-ms", type=float, help="added to every link, in mixes that have no delay"
    )
    options = parser.parse_args()
    if unknown := set(options.names) - set(MIXES):
        parser.error(f"there is no mix {unknown.pop()}: choose from {', '.join(MIXES)}")
    builds = {"this": options.lockstep} | ({"other": options.other} if options.other else {})
    blocks = range(options.port, options.port + 1) if options.port else BLOCKS
    signal.signal(signal.SIGTERM, signal.default_int_handler)

    misses = []
    row("class", "build", "sent", "failed", "refused", "p50 ms", "p99 ms", "commits/s", rest="why")
    for name in options.names or MIXES:
        print(name, flush=True)
        mix = MIXES[name]
        if options.delay_ms and "--delay-ms" not in mix.up:
            mix = replace(mix, up=f"{mix.up} --delay-ms {options.delay_ms}")
        results = {b: run(path.resolve(), mix, options.seed, blocks) for b, path in builds.items()}
        show(mix, results)
        misses += [f"MISSED {name}: {miss}" for miss in results["this"].misses(mix)]
    print("", *misses or ["passed"], f"The seed was {options.seed}.", sep="\n")
    sys.exit(1 if misses else 0)


if __name__ == "__main__":
    main()
