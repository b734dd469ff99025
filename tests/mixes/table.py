"""The mixes. Each runs on a new cluster, beside the benchmark's ordinary trades."""

from collections.abc import Sequence
from dataclasses import dataclass

from loads import (
    PARTITIONS,
    InFlight,
    Steady,
    audits,
    blocker,
    bulk_load,
    dashboard,
    discovery,
    exports,
    imports,
    profile_reads,
    transfers,
)


@dataclass(frozen=True)
class Mix:
    bench: str = ""
    """More flags for `lockstep bench`."""
    loads: Sequence[Steady | InFlight] = ()
    up: str = "--secure"
    """Flags for `lockstep up`."""
    down: int = 0
    """How many replicas of the last partition are paused, from `OUTAGE_AT_S` to the end."""
    outage_s: float | None = None
    """How long they stay paused, if not to the end."""
    evidence: tuple[str, str] | None = None
    """A node and its counter that is printed, to show that the mix has met its case."""
    min_evidence: int = 0
    """The mix fails if that counter ends below this."""
    partitions: int = PARTITIONS
    lanes: int = 2
    trades_per_s: int = 2000
    seconds: int = 4


SWAPS = "--swap-rate 100 --swap-legs 500"
# A drop that is too fast to serve.
FLOOD = "--drop-rate 250000"
DELAY = "--secure --delay-ms 3"
# The least budget, which a few large requests can fill. With no tokens, no quota acts before that.
SMALL = "--memory-mb 512"

LENT = ("rep-1-0", "sent_log_bytes")

MIXES = {
    "swaps": Mix(SWAPS, partitions=2, seconds=6),
    "swaps-at-peak": Mix("--swap-rate 200 --swap-legs 250", partitions=8, trades_per_s=16_000),
    "large-items": Mix("--large-rate 500 --large-bytes 65536"),
    "reads": Mix("--reads 2.4", [profile_reads(0, 1)], seconds=6),
    "bulk-load": Mix("", [bulk_load()]),
    "discovery": Mix("--buy-rate 500 --list-rate 200", [discovery(60, 5), discovery(300, 2)]),
    # One call on an idle cluster, so that no other has taught the sequencer its cost.
    "first-discovery": Mix("", [discovery(300, 1)], trades_per_s=0, seconds=1),
    "retries": Mix("--retries 0.5 --double-clicks 0.5"),
    "drop": Mix("--drop-rate 60000 --drop-bots 0.3"),
    "flood": Mix(FLOOD, partitions=1, lanes=1),
    "flood-second-token": Mix(FLOOD, [dashboard()], partitions=1, lanes=1),
    "bulk-load-second-token": Mix("", [bulk_load(), dashboard()]),
    "drop-second-token-delay": Mix("--drop-rate 60000", [dashboard()], DELAY),
    "swaps-delay": Mix(SWAPS, [], DELAY, partitions=2, seconds=6),
    # An outage must outlast the timeout, or a trade that it stops would only be late.
    "reads-replicas-down": Mix("", [profile_reads(0, 2)], down=2, seconds=8),
    "exports": Mix(
        "", [exports([0, 0, 0, 3, 3, 3, 6, 6, 6]), transfers()], SMALL, lanes=1, seconds=10
    ),
    "exports-partition-down": Mix(
        "",
        [exports([0] * 3, stuck=True, names_last=True), transfers()],
        SMALL,
        down=3,
        evidence=LENT,
        min_evidence=7_000_000,
        lanes=1,
        seconds=8,
    ),
    "exports-partition-down-delay": Mix(
        "",
        # Gates admit them one at a time, up to 0.2 s apart on a busy machine. So only a long
        # network leaves all three in flight.
        [exports([0, 0.16, 0.32], stuck=True, names_last=True), transfers()],
        f"{SMALL} --delay-ms 25",
        down=3,
        evidence=LENT,
        min_evidence=21_000_000,
        lanes=1,
        seconds=8,
    ),
    "exports-behind-a-trade": Mix(
        "",
        [blocker(), exports([0.05] * 6, stuck=True), transfers()],
        SMALL,
        down=3,
        evidence=LENT,
        seconds=8,
    ),
    "imports-partition-down": Mix(
        "",
        [imports(6), transfers()],
        SMALL,
        down=3,
        evidence=("rep-0-0", "arguments_stored"),
        seconds=8,
    ),
    "audits-partition-paused": Mix(
        "",
        [audits(), transfers()],
        SMALL,
        down=3,
        outage_s=3,
        evidence=("rep-0-0", "awaited_sent_log"),
        lanes=3,
        seconds=12,
    ),
}
