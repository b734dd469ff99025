"""Fits each switch's effect. Run as a program, it measures a local cluster: trial.py EXPERIMENT'S FLAGS."""
import json, math, os, subprocess, sys, time
NAMES = ["frames", "trail", "hedge", "nowriters", "spin", "nonaps", "patience", "affinity", "noplanner"]
def switches(t, small):
    m = 2**64 - 1
    x = int(t) // 2 * 0x9e3779b97f4a7c15 & m
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9 & m
    x = (x ^ x >> 27) * 0x94d049bb133111eb & m
    x ^= x >> 31
    mode = [(x >> 32) % 2] if small else [(x >> 32) % 3 == 1, (x >> 32) % 3 == 2]
    return [1, *mode, *(x >> bit & 1 for bit in range(2, 11))]
def fit(label, series, small):
    """`series` has a start, an end and a value."""
    X = [[sum(c) / 10 for c in zip(*(switches(a + (b - a) * (i + .5) / 10, small) for i in range(10)))] for a, b, _ in series]
    y, n = [v for *_, v in series], len(X[0])
    A = [[sum(r[i] * r[j] for r in X) + 1e-6 * (i == j) for j in range(n)] + [float(i == j) for j in range(n)] for i in range(n)]
    for i in range(n):
        A[i] = [v / A[i][i] for v in A[i]]
        for k in range(n):
            if k != i: A[k] = [v - A[k][i] * w for v, w in zip(A[k], A[i])]
    Xy = [sum(r[i] * v for r, v in zip(X, y)) for i in range(n)]
    b = [sum(A[i][n + j] * Xy[j] for j in range(n)) for i in range(n)]
    s2 = sum((v - sum(p * q for p, q in zip(r, b))) ** 2 for r, v in zip(X, y)) / (len(y) - n)
    names = (["single"] if small else ["single", "short+single"]) + NAMES
    print(f"{label} {math.exp(b[0]):.2f}:", *(f"{k} {100 * v:+.1f}" for k, v in zip(names, b[1:])), f"(% ±{100 * math.sqrt(s2 * A[-1][-1]):.1f})")
if __name__ == "__main__":
    run = subprocess.Popen(["tools/experiment", "--save", "/tmp/trial.json", *sys.argv[1:]], stdout=subprocess.PIPE, text=True)
    for line in run.stdout:
        if line.startswith("measuring"): break
    began, seconds = time.time(), int(line.split()[2])
    children = lambda pid: subprocess.run(["pgrep", "-P", str(pid)], capture_output=True, text=True).stdout.split()
    pids = [(p, "seq-" in open(f"/proc/{p}/cmdline").read()) for p in children(children(run.pid)[0])]
    samples = []
    while time.time() < began + seconds - 2:
        time.sleep(1 - time.time() % 1)
        samples.append((time.time(), *(sum(time.clock_gettime(~int(p) << 3 | 2) for p, s in pids if s == k) for k in (True, False))))
    print(*(it[:110] for it in run.stdout.read().splitlines()), sep="\n")
    each = json.load(open("/tmp/trial.json"))["classes"]["trade"]["per_second"]
    for key in ("p50_ms", "p99_ms"): fit(key, [(began + i, began + i + 1, math.log(min(it[key], 300))) for i, it in enumerate(each)], True)
    for k, label in ((1, "sequencers"), (2, "replicas")): fit(label, [(a[0], b[0], math.log((b[k] - a[k]) / (b[0] - a[0]))) for a, b in zip(samples, samples[1:])], True)
