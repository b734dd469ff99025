"""LOAD:SECONDS:DRAWN:FORCED[:UP] ... with the checkout's own program."""
import json, math, os, re, subprocess, sys
EIGHT = "--partitions 2 --lanes 1 --server-cpus 0-7 --client-cpus 8-15".split()
old = not os.path.exists("crates/platform/src/reactor/host.rs")
LOADS = {
    "36": (["--partitions", "36", "--lanes", "3"] + ["--packed"] * (not old), "--delay-ms=1", "--rate 72000"),
    "even": (EIGHT, "--cache-mb=2048", "--rate 200000"),
    "zipf": (EIGHT, "--cache-mb=2048", "--rate 150000 --zipf 0.99"),
    "mild": (EIGHT, "--cache-mb=2048", "--rate 130000 --zipf 0.99"),
    "key": (EIGHT, "--cache-mb=2048", "--rate 0 --drop-rate 120000"),
}
def on(second, letter):
    x = second * 256 + ord(letter)
    for _ in range(2):
        x = (x ^ (x >> 31)) * 0x9E3779B97F4A7C15 % 2**64
    return x >> 63
def fit(rows, ys):
    n = len(rows[0]); b = [0.0] * n; r = list(ys)
    for _ in range(200):
        for j in range(n):
            d = sum(x[j] * e for x, e in zip(rows, r)) / sum(x[j] ** 2 for x in rows)
            b[j] += d; r = [e - d * x[j] for x, e in zip(rows, r)]
    return b, 2 * math.sqrt(sum(e * e for e in r) / (len(r) - n) / len(r))
for spec in sys.argv[1:]:
    name, seconds, drawn, forced, up = (spec.split(":") + [""] * 3)[:5]
    shape, base, load = LOADS[name]
    done = subprocess.run(["tools/experiment", *shape, f"--up={base} {up}", "--save", "/tmp/r.json", "--", *load.split(), "--seconds", seconds],
        env=os.environ | {"DRAWN": drawn, "FORCED": forced}, capture_output=True, text=True)
    if done.returncode:
        print(spec, "FAILED", done.stdout[-100:], done.stderr[-200:]); continue
    r = json.load(open("/tmp/r.json")); c = max(r["classes"].values(), key=lambda it: it["sent"])
    p99s = sorted(s["p99_ms"] for s in c["per_second"])
    print(spec, f"{c['p50_ms']:.1f}/{c['p99_ms']:.1f} sec {p99s[len(p99s) // 2]:.1f} cpu {r['server_cpu_s_per_million']:.1f} late {r['generator']['late_p99_ms']:.1f} f{c['failed']}", end=" ")
    print(*(f"{k[:4]}{r['stages']['median']['stage_ms'][k]:.1f}/{v:.1f}" for k, v in r["stages"]["slowest"]["stage_ms"].items() if v > 0.7))
    counts = {}
    for node in r["nodes"]:
        for k, v in node["counters"].items():
            if re.search("^throttled_|hedge|gate_full|leader_ch|elections|handover|handed", k) and v: counts[k[-14:]] = counts.get(k[-14:], 0) + v
    if counts and drawn: print(" ", *(f"{k}={v}" for k, v in counts.items()))
    if not drawn and name != "36": print("  ", *(min(999, round(s["p99_ms"])) for s in c["per_second"]))
    if drawn:
        wall = int(re.search(r"wall (\d+)", done.stdout)[1])
        rows = [[1] + [on(wall + i, l) - 0.5 for l in drawn] for i in range(len(c["per_second"]))]
        for label, ys in [("p50", [s["p50_ms"] for s in c["per_second"]]), ("p99", [s["p99_ms"] for s in c["per_second"]])]:
            top = sorted(ys)[len(ys) * 85 // 100]
            b, se = fit(rows, [math.log(min(max(y, .01), top)) for y in ys])
            print(f"  {label} {math.exp(b[0]):.1f} se{100 * se:.1f}", *(f"{l}{100 * v:+.1f}" for l, v in zip(drawn, b[1:])))
