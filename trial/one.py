#!/usr/bin/env python3
"""one.py LOAD SECONDS [trace] [sched:THREADS:POLICY:NICE:SLICE_US] [ENV=VALUE]: one run, and what its slow moments waited for."""
import bisect, collections as C, ctypes, json, os, random, re, struct, subprocess as S, sys, time
from pathlib import Path
ROOT = Path(__file__).resolve().parents[1]
W = Path(os.environ.get("TRIAL_DIR", "/dev/shm/tail")); W.mkdir(exist_ok=True)
E8 = "--partitions 2 --lanes 1 --server-cpus 0-7 --client-cpus 8-15 --up=--cache-mb=2048"
T = "--partitions 12 --lanes 4"
LOADS = {"even": (E8, "--players 1000000 --rate 250000"), "less": (E8, "--players 1000000 --rate 220000"), "hot": (T, "--players 2400000 --rate 0 --drop-rate 200000"),
 "drop": (T, "--players 2400000 --rate 24000 --drop-rate 60000 --drop-bots 0.3"),
 "whole": ("--partitions 6 --lanes 2 --up=--cache-mb=2048", "--players 1200000 --rate 400000")}
KNOBS = "old slower nohuge yield nowait wide".split()
SCHED = {"idle": ("back|comp|r.*memo", "5", 19, 0), "batch": ("back|comp|r.*memo", "3", 10, 50000), "log": (r"s.*\.log", "0", 0, 100), "seq": ("^s", "0", 0, 200), "rt": ("^s", "2", 0, 0),
  "nice": (r"r.*core", "0", 4, 0), "short": (r"r.*core", "0", 0, 1000)}
def threads(pid):
    out, todo = {}, [pid]
    while todo:
        p = todo.pop()
        try:
            cmd = Path(f"/proc/{p}/cmdline").read_text()
            m = re.search(r"(rep|seq)-(\d+)-(\d)", cmd)
            node = m[1][0] + m[2] + m[3] if m else "b" if "\0bench\0" in cmd else None
            for t in Path(f"/proc/{p}/task").iterdir():
                todo += map(int, (t / "children").read_text().split())
                if node: out[int(t.name)] = node + "." + ("core" if int(t.name) == p else (t / "comm").read_text().strip().replace("log-", "")[:4])
        except OSError: pass
    return out
def stat():
    d = [l.split() for l in open("/proc/diskstats") if " vda " in l][0]
    return [int(open("/proc/stat").readline().split()[8]) / 100, int(d[9]) / 2048, int(d[18]), time.monotonic(), sum(int(l.split()[4])+int(l.split()[5]) for l in open("/proc/stat").readlines()[1:9])]
def faults(names):
    c = C.Counter()
    for t, n in names.items():
        try: c[kind(n)] += int(open(f"/proc/{t}/task/{t}/stat").read().rsplit(")")[-1].split()[7])
        except OSError: pass
    return c
def kind(n): return re.sub(r"\d", "", n)
def run(load, secs, *opts):
    env = os.environ | dict(o.split("=") for o in opts if "=" in o) | {"TIMELINE": str(W / "tl")}
    c, t = LOADS[load]
    p = S.Popen([ROOT / "tools/experiment", *c.split(), "--save", W / "r.json", "--", *t.split(), "--warmup", env.get("WARM", "6"), "--seconds", secs], env=env, stdout=S.PIPE, text=True)
    for l in p.stdout:
        if l.startswith("measuring"): break
    names = threads(p.pid); a = stat(); f0 = faults(names)
    def setattr_(tid, pol, nice, sl): ctypes.CDLL(None).syscall(314, tid, struct.pack("IIQiIQQQ", 48, int(pol), 0, int(nice), int(pol in "12"), int(sl) * 1000, 0, 0), 0)
    def apply(variant):
        for k in KNOBS: (W / k).touch() if k in variant.split("+") else (W / k).unlink(missing_ok=True)
        for tid, n in names.items():
            want = ("0", 10 if re.search("back|comp", n) else 0, 700 if n[0] == "s" else 0)
            for o in variant.split("+"):
                if o in SCHED and re.search(SCHED[o][0], n): want = SCHED[o][1:]
            setattr_(tid, *want)
    marks, variants, deck = [], [v for o in opts if o.startswith("ab:") for v in o[3:].split(",")], []
    while variants and time.monotonic() < a[3] + int(secs) - 3:
        deck = deck or random.sample(variants, len(variants))
        v = deck.pop(); apply(v); x = stat()
        if m := re.search(r"stall([rs]*)(\d+)", v):
            pids = [t for t, n in names.items() if "core" in n and n[0] in m[1]]
            for t in pids: os.kill(t, 19)
            time.sleep(int(m[2]) / 1e3)
            for t in pids: os.kill(t, 18)
        time.sleep(2); marks.append((v, x, stat()))
    for k in KNOBS: (W / k).unlink(missing_ok=True)
    if "trace" in opts:
        ev = "block:block_rq_issue block:block_rq_complete sched:sched_switch sched:sched_waking cpu-clock/period=2000000/".split()
        S.run(["perf", "record", "-q", "-B", "-m", "32M", "-k", "mono", "-o", W / "p.data", "-a", *(x for e in ev for x in ("-e", e)), "--", "sleep", str(min(int(secs) - 1.5, 9 if load == "even" else 5))])
    time.sleep(max(0, a[3] + int(secs) - 0.5 - time.monotonic()))
    names |= threads(p.pid); b = stat(); f = faults(names) - f0; dt = b[3] - a[3]
    (W / "names").write_text(json.dumps(names))
    rest = p.communicate()[0]
    print("##", load, *opts)
    if p.returncode: return print(rest[-300:])
    r = json.loads((W / "r.json").read_text())
    for n, c in r["classes"].items():
        if c["sent"] and n in ("trade", "claim"): print(n, f"{c['p50_ms']:.1f}/{c['p99_ms']:.1f} fail {c['failed']} s:", *(f"{min(s['p99_ms'],999):.0f}" for s in c["per_second"][:40]))
    print(f"cpu {r['server_cpu_s_per_million']:.1f} late {r['generator']['late_p99_ms']:.1f} steal {(b[0]-a[0])/dt:.2f} MB/s {(b[1]-a[1])/dt:.0f} flush/s {(b[2]-a[2])/dt:.0f} kflt/s", *(f"{k}:{v/dt/1e3:.0f}" for k, v in f.most_common(4)))
    print(*(f"{k[:3]} {r['stages']['median']['stage_ms'][k]:.1f}/{v:.1f}" for k, v in r["stages"]["slowest"]["stage_ms"].items() if v > .3))
    head, tl = (W / "tl").read_text().split("\n"); s, ns = map(int, re.findall(r"\d+", head)); start = s + ns / 1e9; tl = json.loads(tl)
    for v in variants:
        parts = [sorted(tl[int((x[3] - start) * 100) + 10:int((y[3] - start) * 100)]) for w, x, y in marks if w == v and y[0] - x[0] < 0.6]
        pool = sorted(sum(parts, []))
        for w, x, y in marks:
            if w == v and "stall" in v: print(v, *(u // 1000 for u in tl[int((x[3] - start) * 100):][:80:4]))
        if pool: print(f" {v}:", "/".join(f"{pool[int(len(pool) * q)] / 1e3:.1f}" for q in (.5, .9, .98)), "max", *sorted(round(p[-2] / 1e3) for p in parts), "idle", round(sum(y[4]-x[4] for w,x,y in marks if w==v)/sum(y[3]-x[3] for w,x,y in marks if w==v)))
def analyse(top=5):
    names = {int(k): v for k, v in json.loads((W / "names").read_text()).items()}
    head, tl = (W / "tl").read_text().split("\n"); s, ns = map(int, re.findall(r"\d+", head)); start = s * 1e3 + ns / 1e6; tl = json.loads(tl)
    p = S.Popen(["perf", "script", "-i", W / "p.data", "-F", "trace:tid,cpu,time,event,trace", "-F", "sw:tid,cpu,time,event,ip,sym"], stdout=S.PIPE, stderr=S.DEVNULL, text=True, errors="replace")
    sw = re.compile(r"prev_pid=(\d+) .*prev_state=(\S+) .*next_pid=(\d+)"); wk = re.compile(r" pid=(\d+)")
    st, spans, ios, pend, samples, t0, idle, last = {}, C.defaultdict(list), [], {}, [], None, {}, 0
    def move(tid, new, t):
        if tid in st: spans[names[tid], st[tid][0]].append((st[tid][1], t))
        st[tid] = new, t
    for l in p.stdout:
        try: tid, cpu, t, e, x = l.split(None, 4); t = float(t[:-1]) * 1e3 - start
        except ValueError: continue
        t0 = t0 or t; t1 = t
        if e == "sched:sched_switch:":
            m = sw.search(x); a, b = int(m[1]), int(m[3])
            if a in names: move(a, {"R": "Q", "D": "D"}.get(m[2][0], "S"), t)
            if b in names: move(b, "R", t)
            if cpu < "[008]":
                if b == 0: idle[cpu] = t
                elif cpu in idle: spans["idle", "R"].append((idle.pop(cpu), t))
        elif e == "sched:sched_waking:":
            a = int(wk.search(x)[1])
            if a in st and st[a][0] in "SD": move(a, "Q", t)
        elif e.startswith("block"):
            w = x.split(); op = w[1][0]; key = op, 0 if op == "F" else w[w.index("+") - 1]
            if "issue" in e: pend[key] = t, op + ("M" if "M" in w[1] else "") + (":" + names.get(int(tid), ".k").split(".")[1] if op == "W" else ""), int(w[2])
            elif key in pend:
                a, k, n = pend.pop(key); ios.append((max(a, last), t, k, n, a)); last = t
        elif int(tid) in names: samples.append((t, names[int(tid)], re.sub(r"::h[0-9a-f]{16}.*|\.llvm.*", "", x.split(None, 1)[-1].strip())[-22:]))
    dt = t1 - t0
    def share(v, a, b): return sum(min(y, b) - max(x, a) for x, y, *_ in v if y > a and x < b) / (b - a) * 100
    by = C.defaultdict(list)
    for (n, s), v in spans.items(): by[kind(n), s] += v
    print("R/Q/D% Q>3ms/s:", *(f"{k} " + "/".join(f"{share(by[k, s], t0, t1):.0f}" for s in "RQD") + f" {sum(y - x > 3 for x, y in by[k, 'Q']) / dt * 1e3:.0f};" for k in sorted({k for k, _ in by}) if share(by[k, "R"], t0, t1) > 1))
    ops = C.defaultdict(list)
    for io in ios: ops[io[2]].append(io)
    print("io n/s,MB/s,busy%,max:", *(f"{k} {len(v)/dt*1e3:.0f},{sum(i[3] for i in v)/dt/1e3:.0f},{share(v,t0,t1):.0f},{max(i[1]-i[0] for i in v):.0f};" for k, v in sorted(ops.items()) if share(v, t0, t1) > .3))
    def syms(n, a, b, k): return ",".join(f"{s}*{c}" for s, c in C.Counter(s for t, m, s in samples[bisect.bisect(samples, (a,)):bisect.bisect(samples, (b,))] if m == n).most_common(k))
    left = set(range(int(t0 / 10) + 5, int(t1 / 10) - 5))
    for _ in range(top):
        i = max(left, key=tl.__getitem__); left -= set(range(i - 25, i + 25)); a, b = i * 10 - 30, i * 10 + tl[i] / 1e3
        near = {k: [s for s in v if s[1] > a and s[0] < b] for k, v in spans.items() if k[1] != "S"}
        sh = C.Counter({k: share(v, a, b) for k, v in near.items()})
        hot = sorted({n for n, _ in near if "core" in n}, key=lambda n: -sum(sh[n, s] for s in "RQD"))[:2]
        longest = sorted(((y - x, n, s, x, y) for (n, s), v in near.items() if re.search("core|api|peer|benc|gene", n) or "log" in n and s != "D" for x, y in v), reverse=True)[:3]
        print(f"@{i/100:.2f}", ",".join(str(v // 1000) for v in tl[i - 9:i + 7:3]), f"idle {sh['idle','R']:.0f}", *(f"{k} {sum(v for (n, s), v in sh.items() if k in n and s == 'R'):.0f}" for k in ("back", "comp", "memo")),
              *(n[:-5] + " " + "/".join(f"{sh[n, s]:.0f}" for s in "RQD") for n in hot), "|", *(f"{k} {share(v,a,b):.0f}%^{max(y-x for x,y,*_ in v if y>a and x<b):.0f}" for k, v in ops.items() if share(v, a, b) > 9),
              "|", *(f"{n} {s}{d:.0f}" + (f"({syms(n, x, y, 1)})" if s == "R" else "") for d, n, s, x, y in longest))
if sys.argv[1] == "analyse": analyse(*map(int, sys.argv[2:]))
else: run(*sys.argv[1:])
