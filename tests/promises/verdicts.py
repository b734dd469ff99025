"""Runs the parts of the check side by side, each on cores and ports of its own, and gives every row of promises.md a verdict.

It exits with 0 only if every part finished, and every row held. With --only, rows may go unchecked.
"""
import argparse, contextlib, os, random, re, signal, subprocess, sys, tempfile, time, tomllib
from collections import defaultdict
from pathlib import Path

HERE = Path(__file__).resolve().parent
PORTS_EACH, LIMIT_S = 250, 900

flags = argparse.ArgumentParser(prog="run.sh", description=__doc__)
flags.add_argument("lockstep")
flags.add_argument("marketplace")
flags.add_argument("--seed", type=int, default=random.randrange(10**6), help="the first; by default a new one")
flags.add_argument("--seeds", type=int, default=8, help="how many runs draw their own shape and load")
flags.add_argument("--port", type=int, default=20000, help=f"the first; each running part takes {PORTS_EACH}")
flags.add_argument("--only", help="parts, joined by commas, such as seeds,folders,limits")
args = flags.parse_args()

built = tempfile.TemporaryDirectory()
subprocess.check_call(["go", "build", "-C", HERE, "-o", f"{built.name}/check", "."])
subprocess.check_call(["cc", "-shared", "-fPIC", "-O2", "-o", f"{built.name}/shift.so", HERE / "clock/shift.c"])

# The rows that each of the Go program's judgements stands for. It names a finding by the first.
DURABILITY = "B2 G1 G8 G13 O1 O4 O8 O10"
JUDGEMENTS = [f"A18 B3 B7 G2 A1 A2 A3 A4 A5 A6 A7 A10 A11 A16 A21 A22 A23 A35 A36 A37 S9 F2 {DURABILITY}", f"G1 A17 G20 {DURABILITY}", "G2 B3", "G3 B4 A34", "G5 B1 B6",
              "G6 A25", "G7 A25 A1 B5 G4", "O14 B5 G4 A36", "O7 B8 B11 G10 G11 O4 O8 O10 S10", "B7 A16", "A14", "A32", "B8", "G9", "A7", "A9", "A13", "A17 G20", "A19", "A20",
              "A21", "A25", "A27", "A29", "O2", "O15", "F7", "F5"]
JUDGED_BY = {rows.split()[0]: rows.split() for rows in JUDGEMENTS}
# The rows that are in doubt when probes of healthy partitions fail, by the kind of round.
STALLED = {"calm": "F1", "single": "O3 B10", "outage": "O6 B10"}
SMALL = "memory_mb = 512,cache_mb = 1,checkpoint_interval_s = 3,epoch_interval_ms = 25"
SHORT_WINDOW = "memory_mb = 512,cache_mb = 1,checkpoint_interval_s = 2,epoch_interval_ms = 5"
RANDOM = {
    "long": ["-worlds", "fee,crowd,tally", "-faults", "long", "-seconds", "150", "-lanes", "3", "-settings", SMALL],
    "absent": ["-worlds", "large,fee,cut,tally", "-faults", "absent,absent,lagging", "-seconds", "80", "-lanes", "2", "-settings", SHORT_WINDOW],
    "clocks": ["-worlds", "chase,wide,tally", "-faults", "limbo,flip", "-lanes", "3", "-clocks", f"{built.name}/shift.so"],
    "huge": ["-worlds", "huge,cut,tally", "-faults", "storm,lagging,disk", "-pace", "2", "-settings", SMALL],
    "folders": ["-worlds", "mix,tally", "-faults", "unmounted,moved,tidied,blanked", "-seconds", "90", "-lanes", "1"],
    "lanes": ["-worlds", "fee,tally", "-faults", "unmounted,unmounted,moved,tidied,blanked", "-seconds", "90", "-lanes", "3"],
    "vouched": ["-worlds", "mix,tally", "-faults", "moved,blanked,blanked,unmounted", "-seconds", "70", "-lanes", "1", "-settings", SMALL + ",disks_never_restored = true"],
    "archives": ["-worlds", "large,huge,fee,tally", "-faults", "outrun", "-lanes", "1", "-partitions", "2", "-settings", SHORT_WINDOW],
    "deputies": ["-worlds", "mix,fee,tally", "-faults", "apart,deputies", "-lanes", "4", "-partitions", "4", "-settings", SMALL],
    "tokens": ["-worlds", "chase,cut,market,tally", "-faults", "copied,copied,storm,outage", "-lanes", "1", "-secure"],
    "windows": ["-worlds", "mix,fee,chase,tally", "-faults", "storm,outage,majority", "-ttl", "2"],
    "packed": ["-worlds", "mix,fee,drop,market,tally", "-lanes", "2", "-partitions", "4", "-packed"],
    "transfers": ["-worlds", "mix,tally", "-faults", "transfer", "-seconds", "120", "-lanes", "1", "-partitions", "1", "-ballast", "200", "-bench", "--rate 100", "-settings", "cache_mb = 8,checkpoint_interval_s = 2"],
    "returns": ["-worlds", "fee,drop,crowd,tally", "-faults", "return", "-lanes", "3", "-partitions", "4"],
    "doctor": ["-worlds", "mix,fee,tally", "-faults", "storm,majority", "-seconds", "30", "-doctor"],
}
# The rows that only some of those runs judge, by any finding.
BY_FAULT = {"clocks": ["G17"], "folders": ["G18", "G19"], "lanes": ["G18", "G19"], "vouched": ["G18", "G19"]}
# The runs of resizes.py, and the rows that each of its judgements stands for.
RESIZES = {"slots": [], "relaned": ["--lane-changes", "1", "--partitions", "3"],
           "storefront": ["--through", "proxies", "--watchers", "4", "--traders", "6", "--rate", "100", "--rest", "10", "--restores", "1"],
           "jobs": ["--inserters", "6", "--watchers", "2", "--rate", "50", "--lane-changes", "0.2", "--restores", "2"],
           "relieved": ["--overload", "45", "--partitions", "4", "--rest", "1e6", "--faults", "calm,calm,calm,kill", "--rate", "50", "--seconds", "100", "--restores", "1"]}
RESIZE_ROWS = {"service": "N7 N1", "restores": "N2 N65", "restored ids": "N3", "outcomes": "N6 N8", "ids": "N6 G7", "reads": "N8 N6", "order": "N8", "saved": "G20", "refused": "G6",
               "timers": "N9 N10", "feed": "N17", "exports": "N18 N6 N9", "time": "N19", "bounded reads": "G29", "watches": "G30", "sent calls": "N62",
               "inserts": "N63 N64", "keyed timers": "N64"}
# The judgements and the rows that only some of those runs have.
ONLY_IN = {"storefront": ["watches", "sent calls"], "jobs": ["watches", "inserts", "keyed timers"]}
BY_RESIZE = {"relaned": ["N13", "N14"], "storefront": ["C14"], "relieved": ["N66"]}
# The groups of directed.py with their cores, the longest first.
DIRECTED = {"recovery": 4, "fairness": 4, "absence": 2, "outage": 1, "lifetime": 2, "operations": 2, "repeats": 2, "remedies": 2, "versions": 2, "touched": 1,
            "drills": 2, "rejoins": 1, "revivals": 1, "shelved": 3, "drops": 3, "stops": 1, "eras": 1, "deadlines": 1, "backups": 1,
            "rot": 1, "clients": 2, "following": 1, "security": 1, "shares": 2,
            "revocation": 2, "fees": 2, "limits": 2, "phantoms": 1, "drain": 2, "keys": 1, "catalog": 1, "discovery": 2, "copies": 1, "idle": 1, "full": 1}


def parts():
    """Each part's name, its cores, and its command as a function of its first port."""
    def random_run(name, seed, more):
        return f"{name}-{seed}", 3, lambda port: [f"{built.name}/check", "-lockstep", args.lockstep, "-marketplace", args.marketplace, "-port", str(port), "-seed", str(seed), *more]
    def directed(name):
        return name, DIRECTED[name], lambda port: [sys.executable, "-B", "-u", str(HERE / "directed.py"), args.lockstep, str(port), name]
    def resizes(name, seed):
        return f"{name}-{seed}", 3, lambda port: [sys.executable, "-B", str(HERE / "resizes.py"), "run", args.lockstep, "--port", str(port), "--seed", str(seed), *RESIZES[name]]
    every = [*map(directed, list(DIRECTED)[:3]), *(resizes(name, args.seed + at) for at, name in enumerate(RESIZES)),
             *(random_run(name, args.seed + 1000 * (at + 1), more) for at, (name, more) in enumerate(RANDOM.items())),
             *(random_run("seeds", args.seed + at, ["-pace", "2"]) for at in range(args.seeds)), *map(directed, list(DIRECTED)[3:])]
    kinds = {part[0].split("-")[0] for part in every}
    chosen = set(args.only.split(",")) if args.only else kinds
    if chosen - kinds:
        flags.error(f"--only takes: {', '.join(sorted(kinds))}")
    return [part for part in every if part[0].split("-")[0] in chosen]


def run_all(waiting, logs):
    """Yields each part's name and output as it ends. No process of a part outlives it."""
    idle, slots, running = sorted(os.sched_getaffinity(0)), list(range(32)), {}
    most = len(idle)
    def end(child, number):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(child.pid, number)
    try:
        while waiting or running:
            while slots and (part := next((it for it in waiting if min(it[1], most) <= len(idle)), None)):
                waiting.remove(part)
                name, count, command = part
                cores, idle, slot = idle[:count], idle[count:], slots.pop(0)
                with open(logs / f"{name}.log", "w") as log:
                    command = command(args.port + PORTS_EACH * slot)
                    print(*command, file=log, flush=True)
                    child = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True, preexec_fn=lambda: os.sched_setaffinity(0, cores))
                running[child] = name, cores, slot, time.monotonic()
            time.sleep(0.2)
            for child, (name, cores, slot, began) in list(running.items()):
                took = time.monotonic() - began
                if took > LIMIT_S:
                    end(child, signal.SIGTERM if took < LIMIT_S + 10 else signal.SIGKILL)
                if child.poll() is not None:
                    end(child, signal.SIGKILL)
                    del running[child]
                    idle, slots = sorted(idle + cores), [*slots, slot]
                    yield name, took, (logs / f"{name}.log").read_text(errors="replace")
    finally:
        for number in (signal.SIGTERM, signal.SIGKILL):
            for child in running:
                end(child, number)
            time.sleep(2 * bool(running))


# For each row and each kind of result, the parts that had it.
results, unfinished = defaultdict(lambda: defaultdict(list)), []


def read_random(name, output):
    findings, own_rows = re.findall(r"^BROKEN (\S+) (.*)", output, re.M), BY_FAULT.get(name.split("-")[0], [])
    if not re.search(r"^(PASSED|FAILED)$", output, re.M) or re.search(r"^doctored.*false$", output, re.M) or any(row in ("check", "open") for row, _ in findings):
        unfinished.append(name)
    else:
        for row in {row for rows in JUDGED_BY.values() for row in rows} | set(own_rows):
            results[row]["held"].append(name)
    for row, _ in findings:
        results[row]["BROKEN"].append(name)
        for other in JUDGED_BY.get(row, [row])[1:] + own_rows:
            results[other]["in doubt"].append(name)
    # The count, because only the first three notes of a kind are printed.
    if re.search(r"^count +\d+ refused without a fault: partition_unavailable", output, re.M):
        results["F5"]["in doubt"].append(name)
    for kind, rows in STALLED.items():
        for row in rows.split() * bool(re.search(rf"^NOTE stalled {kind}:", output, re.M)):
            results[row]["in doubt"].append(name)
    return re.findall(r"^(?:BROKEN|NOTE|the record|doctored.*false).*", output, re.M)


def read_directed(name, output):
    for rows, result in re.findall(r"^((?:[A-Z]\d+ )+)(held|BROKEN|unsure)", output, re.M):
        for row in rows.split():
            results[row]["in doubt" if result == "unsure" else result].append(name)
    if not re.search(r"^(all held|BROKEN: .*)$", output, re.M):
        unfinished.append(name)
    return re.findall(r"^(?:[A-Z]\d+ )+(?:BROKEN|unsure).*", output, re.M)


def read_resizes(name, output):
    kind = name.split("-")[0]
    findings, own_rows = re.findall(r"^BROKEN, ([a-z ]+):", output, re.M), BY_RESIZE.get(kind, [])
    if not re.search(r"^(every promise held, and (\d+) of \2 |FAILED)", output, re.M):
        unfinished.append(name)
    else:
        lacked = {judgement for some in ONLY_IN.values() for judgement in some} - set(ONLY_IN.get(kind, []))
        judged = [rows for judgement, rows in RESIZE_ROWS.items() if judgement not in lacked]
        for row in " ".join([*judged, *own_rows]).split():
            results[row]["held"].append(name)
    for judgement in findings:
        first, *others = RESIZE_ROWS[judgement].split()
        results[first]["BROKEN"].append(name)
        for row in others + own_rows:
            results[row]["in doubt"].append(name)
    return re.findall(r"^BROKEN.*", output, re.M)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
logs, began = Path(tempfile.mkdtemp(prefix="promise-logs-")), time.monotonic()
version = subprocess.check_output([args.lockstep, "--version"], text=True).strip()
print(f"{version}, from seed {args.seed}, on {len(os.sched_getaffinity(0))} cores; output in {logs}", flush=True)
with contextlib.closing(run_all(parts(), logs)) as ended:
    for name, took, output in ended:
        lines = (read_directed if name in DIRECTED else read_resizes if name.split("-")[0] in RESIZES else read_random)(name, output)
        lines += [f"it did not finish, or left ids unjudged: {output.strip().splitlines()[-1]}"] * (name in unfinished)
        print(f"{name}, {took:.0f} s", *(f"    {line[:300]}" for line in lines), sep="\n", flush=True)

table = tomllib.loads((HERE.parent / "bugs/bugs.toml").read_text())
print("\n| Row | Verdict | Parts | Open bugs that break it |\n|---|---|---|---|")
totals = defaultdict(list)
listed = dict(re.findall(r"^\| ([BGASFOCN]\d+) \|(.*)", (HERE / "promises.md").read_text(), re.M))
# A finding must count even if it names no promise.
unlisted = [row for row, result in results.items() if row not in listed and (result["BROKEN"] or result["in doubt"])]
for row in [*listed, *unlisted]:
    unjudged = "judged elsewhere" if "judged elsewhere" in listed.get(row, "") else "not checked"
    verdict = next((word for word in ("BROKEN", "in doubt", "held") if results[row][word]), unjudged)
    names = list(dict.fromkeys(results[row][verdict]))
    known = [bug for bug, rows in table["rows"].items() if row in rows.split() and table["bug"][bug]["state"] == "open"]
    verdict = "held, but a bug is known" if known and verdict == "held" else verdict
    totals[verdict].append(row)
    print(f"| {row} | {verdict} | {' '.join(names) if len(names) < 5 else len(names)} | {' '.join(known)} |")
print(f"\nAfter {(time.monotonic() - began) / 60:.0f} minutes, {len(totals.pop('held', []))} rows held.")
for verdict, rows in [*totals.items(), *[("parts that did not finish", unfinished)] * bool(unfinished)]:
    print(f"{verdict}: {' '.join(rows)}")
failures = ["BROKEN", "in doubt"] + ["not checked"] * (not args.only)
sys.exit(int(bool(unfinished) or any(verdict in totals for verdict in failures)))
