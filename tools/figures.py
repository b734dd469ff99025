"""MINUTES JOB...: a job is NAME, for this program, or NAME+, for fcd08019 and then this one."""
import json, os, re, subprocess, sys, time
from pathlib import Path
NEW = Path(__file__).resolve().parents[1]; OLD = NEW.parent / "start"
PROGRAM = {NEW: str(NEW / "target/fast/release/lockstep"), OLD: str(OLD / "target/recording/release/lockstep")}
EIGHT = "--partitions 2 --lanes 1 --server-cpus 0-7 --client-cpus 8-15 --up=--cache-mb=2048 --"
SHOP = "--partitions 8 --lanes 2 --up=--delay-ms=1 -- --rate 16000"
ZONES = "--partitions 6 --lanes 2 --up=--zone-delay-ms=15"
W = f"{SHOP} --zipf 0.5 --seconds 8"
LOADS = {
    "36": "--partitions 36 --lanes 3 PACK --up=--delay-ms=1 -- --rate 72000 --seconds 10",
    "even": f"{EIGHT} --rate 200000 --seconds 10",
    "zipf": f"{EIGHT} --rate 150000 --zipf 0.99 --seconds 10",
    "key": f"{EIGHT} --rate 0 --drop-rate 120000 --seconds 10",
    "Meven": f"{EIGHT} --players 1000000 --rate 200000 --seconds 15",
    "Mzipf": f"{EIGHT} --players 1000000 --rate 200000 --zipf 0.99 --seconds 15",
    "Mkey": f"{EIGHT} --players 1000000 --rate 0 --drop-rate 160000 --seconds 15",
    "zones": f"{ZONES} -- --rate 12000 --warmup 8 --seconds 8",
    "zoneloss": f"{ZONES} --fault 2:kill:zone:4 -- --rate 12000 --warmup 8 --seconds 10",
    "shop": f"{SHOP} --seconds 5",
    "book15": f"{SHOP} --seconds 5 --order-rate 15000",
    "book20": f"{SHOP} --seconds 5 --order-rate 20000",
    "cheap": f"{SHOP} --seconds 5 --cheapest-rate 10000",
    "plain": W,
    "watch": f"{W} --watchers 100000",
    "strict": f"{W} --reads 10",
    "aged": f"{W} --reads 10 --read-age-ms 1000",
    "both": f"{W} --reads 10 --read-age-ms 1000 --watchers 100000",
}
LADDERS = {"Leven": ("--rate {}", 225), "Lzipf": ("--zipf 0.99 --rate {}", 150), "Lkey": ("--rate 0 --drop-rate {}", 100)}
def call(root, words, limit=240, **env):
    done = subprocess.run(["timeout", str(limit), *words], cwd=root, env=os.environ | {"LOCKSTEP": PROGRAM[root]} | env, capture_output=True, text=True)
    return done
def experiment(root, flags):
    done = call(root, ["tools/experiment", "--save", "/tmp/r.json", *flags.replace("PACK", "--packed" * (root == NEW)).split()], 120)
    if done.returncode:
        raise Exception((done.stdout[-120:] + done.stderr[-120:]).replace("\n", "|"))
    return json.load(open("/tmp/r.json"))
def ms(it): return "inf" if it >= 1e9 else f"{it:.1f}"
def load(root, name):
    r = experiment(root, LOADS[name]); out = []
    for kind, c in r["classes"].items():
        if c["sent"]:
            out.append(f"{kind[:5]} {ms(c['p50_ms'])}/{ms(c['p99_ms'])}" + (f" F{100 * c['failed'] / c['sent']:.2g}%" if c["failed"] else "") + (f" c{c['committed'] // r['args']['seconds']}" if c["failed"] or kind == "order" else ""))
    out.append(f"cpu{r['server_cpu_s_per_million']:.1f}")
    if name in ("plain", "watch", "strict", "aged", "both"): out.append(f"s{r['server_cpu_s']:.1f}" + (f" lag{r['watches']['lag_p99_ms']:.1f}" if "watches" in r else ""))
    if name == "zoneloss": out += [ms(it["p99_ms"]) for it in r["classes"]["trade"]["per_second"]]
    if name in ("36", "even", "zipf", "key") and root == NEW: out += [f"{k[:3]}{v:.0f}" for k, v in r["stages"]["slowest"]["stage_ms"].items() if v > 2.5]
    return " ".join(out)
def ladder(root, name):
    flags, rate = LADDERS[name]; kept = Path(f"/tmp/{name}-{root.name}"); seen = {}
    rate = int(kept.read_text()) if kept.exists() else rate
    while rate > 0 and rate not in seen and len(seen) < 4:
        r = experiment(root, f"{EIGHT} {flags.format(rate * 1000)} --seconds 5")
        seen[rate] = max(c["p99_ms"] if not c["failed"] else 1e9 for c in r["classes"].values() if c["sent"])
        kept.write_text(str(rate)); rate += 25 if seen[rate] <= 25 else -25
    return " ".join(f"{k}:{ms(v)}" for k, v in seen.items())
def other(root, name):
    if name.startswith("syncs"):
        text = call(root, [sys.executable, "-B", str(NEW.parent / "shared/studies/stress/failover_on_slow_disks.py"), PROGRAM[root], "10000"], KILLS=name[5:]).stdout
        medians = re.search(r"p50 ms by second: (.*)", text)
        return f"p50 {medians and medians[1].split()[1::12]} {re.findall(r'passed: .....|[0-9]+ failed', text)} " + text.splitlines()[-1].replace("with syncs of 50 ms the", "").replace("and in the worst second after each kill", "")
    if name == "pg":
        source = (NEW / "tools/compare/run").read_text().replace('passed += [report("Lockstep"', 'passed += [] and [report("Lockstep"')
        (NEW / "tools/compare/pg").write_text(source)
        done = call(root, [sys.executable, "tools/compare/pg", "--mixes", "uniform", "zipf", "one-key", "--seconds", "10"])
        return " ".join(done.stdout.split()[10:]).replace("PostgreSQL", "") + done.stderr[-100:] * bool(done.returncode)
    if name == "overload":
        done = call(root, ["tests/speed/overload.py", "--program", PROGRAM[root], "--runs", "1"])
        return " ".join(re.sub(r"^.*\|", "", it).strip() for it in done.stdout.splitlines()) + done.stderr[-150:]
    done = call(root, ["tests/speed/run.py", "--program", PROGRAM[root], "--runs", "1", "--loads", name[1:]], 900)
    return "; ".join(it[14:].split("pass")[0].split("MISS")[0].strip() + " " + it.split("this ")[-1] for it in done.stdout.splitlines()) + done.stderr[-200:]
for job in sys.argv[2:]:
    if time.time() - int(Path("/tmp/began").read_text()) > 60 * float(sys.argv[1]):
        print("out of time at", job); break
    name = job.rstrip("+")
    for root in [OLD, NEW] if job != name else [NEW]:
        began = time.time()
        try: text = (load if name in LOADS else ladder if name in LADDERS else other)(root, name)
        except Exception as error: text = f"ERROR {error!r}"[:260]
        print(name + "-old" * (root == OLD), text, f"({time.time() - began:.0f}s)", flush=True)
