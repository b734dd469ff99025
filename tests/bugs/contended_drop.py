"""A drop whose bots also buy listings, beside a crowd, slows ordinary trades past their limit, or is refused in part.

This is the load `all-and-bots-buy` of `make contention`, with its limit for ordinary trades, and a quarter of its players.
It needs 24 idle cores.
"""
from harness import *

LOAD = ("--drop-rate 60000 --drop-bots 0.3 --bot-reads 1000 --crowd 1200 --crowd-rate 40000 "
        "--buy-rate 20000 --buy-bots 0.5 --listings 2000 --list-rate 4000 --drop-bots-buy")
cluster = Cluster(partitions=12, lanes=4)


def bench(*flags):
    done = subprocess.run([BINARY, "bench", "--json", "--endpoint", f"127.0.0.1:{PORT}", "--players", "600000", "--rate", "24000",
                           "--timeout-ms", "2000", "--warmup", "4", "--seconds", "5", *flags], capture_output=True, text=True)
    result = json.loads(done.stdout)
    assert result["checked"]
    return result["classes"]


alone = bench()["trade"]
assert alone["failed"] == 0, "trades failed in the control"
beside, limit = bench(*LOAD.split()), 1.1 * alone["p99_ms"] + 3
failed = sum(it["failed"] for it in beside.values())
conclude(failed > 0 or beside["trade"]["p99_ms"] > limit,
         f"trades' p99 was {beside['trade']['p99_ms']:.0f} ms against a limit of {limit:.0f}, and {failed} requests failed")
