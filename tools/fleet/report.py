"""Sums up a run: the waits that the benchmark saw, and where each machine's time went."""

import argparse
import json
import statistics
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

NEVER_MS = 1e9
# The parts of the stage `epoch`, and the sequencers that time each.
EPOCH_WAITS = {
    "deputy": "epoch_leader",
    "cut": "epoch_leader",
    "commit": "epoch_leader",
    "assembly": "lane_leader",
}


def percentile(values: list[float], share: float) -> float:
    return sorted(values)[min(int(share * len(values)), len(values) - 1)]


@dataclass
class Machine:
    """A machine's readings within the measured seconds."""

    name: str
    readings: list[dict[str, Any]]

    def per_second(self, part: str, prefix: str) -> float:
        first, last = self.readings[0], self.readings[-1]
        names = [name for name in last[part] if name.startswith(prefix)]
        growth = sum(last[part][name] - first[part].get(name, 0) for name in names)
        return float(growth / (last["time"] - first["time"]))

    def share(self, role: str) -> float:
        """The part of the time for which its sequencer had that role."""
        return statistics.fmean(it["sequencer"].get(role, False) for it in self.readings)

    def stage_ms(self) -> dict[str, float]:
        """The mean time in each stage of the requests that its sequencer took."""
        sums: Counter[str] = Counter()
        for sign, reading in ((-1, self.readings[0]), (1, self.readings[-1])):
            times = reading["sequencer"].get("stage_times", {"groups": []})
            for group in times["groups"]:
                sums["count"] += sign * group["count"]
                for stage, micros in zip(times["stages"], group["stage_us"], strict=True):
                    sums[stage] += sign * micros
        count = sums.pop("count", 0)
        return {stage: micros / count / 1000 for stage, micros in sums.items() if count}

    def figures(self) -> dict[str, float]:
        late = [ms for it in self.readings[1:] for ms in it["late_ms"]]
        loads = [it["sequencer"]["load"] for it in self.readings if it["sequencer"].get("load")]
        states = ("user", "nice", "system", "softirq", "iowait", "steal", "idle")
        figures = {f"{it} cores": self.per_second("machine", it) for it in states}
        figures |= {"late p99 ms": percentile(late, 0.99), "late max ms": max(late)}
        if loads:
            figures |= {
                "leads lane": self.share("lane_leader"),
                "leads epochs": self.share("epoch_leader"),
                "sync ms": statistics.mean(it["log_sync_ms"] for it in loads),
                "loop busy": statistics.mean(it["busy_share"] for it in loads),
                "loop waits for a core": self.per_second("threads", "waited seq loop") / 1e9,
                "loop runs": self.per_second("threads", "ran seq loop") / 1e9,
                "sequencer cores": self.per_second("threads", "ran seq") / 1e9,
                "replicas' cores": self.per_second("threads", "ran rep") / 1e9,
                "replicas wait for a core": self.per_second("threads", "waited rep") / 1e9,
            }
        for wait, role in EPOCH_WAITS.items():
            leading = [it["sequencer"] for it in self.readings if it["sequencer"].get(role)]
            if micros := [int(it["counters"].get(f"epoch_{wait}_us", 0)) for it in leading]:
                figures[f"epoch: {wait}"] = statistics.mean(micros) / 1000
        return figures | (self.stage_ms() if figures.get("leads lane", 0) > 0.5 else {})


def print_waits(report: dict[str, Any]) -> None:
    def ms(value: float) -> str:
        return "never" if value >= NEVER_MS else f"{value:.0f}"

    for name, it in report["classes"].items():
        if it["sent"]:
            waits = (
                f"{key} {ms(it[key + '_ms'])}" for key in ("p50", "p99", "max", "worst_second_p99")
            )
            print(name, "sent", it["sent"], "failed", it["failed"], *waits, it["reasons"] or "")
            print("  p99 by second:", *(ms(second["p99_ms"]) for second in it["per_second"]))
    for which in ("median", "slowest"):
        stages = report["stages"][which]["stage_ms"]
        print(f"  {which}:", *(f"{stage} {time:.1f}" for stage, time in stages.items()))
    print(
        f"checked {report['checked']}, {report['server_cpu_s_per_million']:.0f} CPU-s a million,",
        f"{report['frames']['frames_per_second']:.0f} frames/s,",
        f"generator late p99 {report['generator']['late_p99_ms']:.1f} ms",
    )


def print_machines(run: Path, seconds: int) -> None:
    lines = run.with_suffix(".err").read_text().splitlines()
    began = next(float(line.split()[0]) for line in lines if " measuring " in line)
    rows = {}
    for path in sorted(run.parent.parent.glob(f"*/{run.stem}.machine")):
        readings = map(json.loads, path.read_text().splitlines())
        within = [it for it in readings if began <= it["time"] <= began + seconds]
        if len(within) > 1:
            rows[path.parent.name] = Machine(path.parent.name, within).figures()
        else:
            print(path.parent.name, "recorded nothing in the measured seconds")
    servers = {name: row for name, row in rows.items() if "sync ms" in row}
    print("| | Mean | Half | 90% | Last | Which |\n|---|---|---|---|---|---|")
    for figure in dict.fromkeys(figure for row in servers.values() for figure in row):
        values = {name: row[figure] for name, row in servers.items() if figure in row}
        ranked = [percentile(list(values.values()), share) for share in (0.5, 0.89, 1)]
        cells = (f"{it:.2f}" for it in (statistics.mean(values.values()), *ranked))
        print("|", " | ".join([figure, *cells, max(values, key=values.__getitem__)]), "|")
    for name, row in rows.items():
        print(name, *(f"{figure} {value:.2f};" for figure, value in row.items()))


def main() -> None:
    flags = argparse.ArgumentParser(description=__doc__)
    flags.add_argument("run", type=Path, help="the first generator's RUN.json")
    flags.add_argument("--machines", action="store_true", help="read the folders beside RUN's too")
    args = flags.parse_args()
    report = json.loads(args.run.read_text())
    print_waits(report)
    if args.machines:
        print_machines(args.run, report["args"]["seconds"])


if __name__ == "__main__":
    main()
