"""Outages of ten minutes, under a load that would fill a lane's log within one.

One replica each of partitions 0 and 1 is killed. The first returns on its old disk, and the second on an empty one.
No trade may be refused, no node may pass its budget, and both must catch up with their siblings' hash.

With OUTAGE=partition, all of partition 2 is killed instead, while it trades with the others. Every trade pays a fee into a wallet on
partition 0, and partition 1 has a drop. Under 1% of the other trades and claims may fail, in every minute.

MEMORY_MB=512 gives every node the least budget. SECONDS=60 shortens the outage.
"""
from stalls import *
from order_tools import bulk_writes

WHOLE = os.environ.get("OUTAGE") == "partition"
MEMORY_MB, SECONDS = int(os.environ.get("MEMORY_MB", 0)), int(os.environ.get("SECONDS", 600))
cluster = Faulty({"memory_mb": MEMORY_MB} if MEMORY_MB else {}, partitions=3 if WHOLE else 2)
budget_mib = lambda name: MEMORY_MB or (8192 if name in cluster.sequencers else 4096)
# A token's quota is three fifths of the log's share, which is an eighth of the budget.
bytes_per_second = 1.1 * budget_mib(cluster.sequencers[0]) * 2**20 / 8 * 3 / 5 / 60

wallet, drop = ("{%s}/coins" % tag_on(on, cluster.partitions, "h") for on in (0, 1))
fee = lambda *_: [{"key": wallet, "deposit": 1}]
players = cluster.players([0, 1], 2000)
send = lambda rate, make: Stream(cluster, rate, make, nodes=cluster.sequencers)
judged = {"trades": send(100, trades(players, players, fee, timeout_ms=5000)),
          "bulk": send(40, bulk_writes(cluster.players([0, 1], 25, "b"), int(bytes_per_second / 80)))}
others = []
if WHOLE:
    buyers, near, far = cluster.players([0, 1], 2000, "c"), cluster.players([0, 1], 500, "n"), cluster.players([2], 500, "f")
    judged["claims"] = send(100, trades([drop[1:6]], buyers, timeout_ms=5000))
    others.append(send(50, trades(near, far, fee)))
peaks = dict.fromkeys(cluster.names, 0)


def note_peaks():
    for name, process in cluster.processes.items():
        assert process.poll() is None, f"{name} has ended"
        peaks[name] = max(peaks[name], cluster.memory_mib(name, "VmHWM"))


time.sleep(10)
victims = cluster.partition(2) if WHOLE else ["rep-0-1", "rep-1-2"]
note_peaks()
zero, worst = time.time(), 0
cluster.kill(*victims)
for start in range(0, SECONDS, 60):
    end = min(start + 60, SECONDS)
    time.sleep(max(0, zero + end - time.time()))
    note_peaks()
    log_mib = cluster.status(cluster.sequencers[0]).get("counters", {}).get("log_bytes", 0) >> 20
    print(f"{end} s: the log holds {log_mib} MiB; peaks in MiB {peaks}", flush=True)
    for name, stream in judged.items():
        print(f"  {name}: {stream.between(zero + start, zero + end)}", flush=True)

if not WHOLE:
    shutil.rmtree(f"{cluster.dir}/{victims[1]}")
back = time.time()
cluster.start(*victims)
has_caught_up = cluster.ready(*victims, seconds=180)
print(f"{victims} serve after {time.time() - back:.0f} s: {has_caught_up}")
time.sleep(10)
for stream in [*judged.values(), *others]:
    stream.stop()
note_peaks()
verified = subprocess.run([BINARY, "verify", "--endpoint", f"127.0.0.1:{PORT}"], capture_output=True, text=True)
print(verified.stdout, verified.stderr)

paid = sum((stream.between().answers for stream in [judged["trades"], *others]), Counter())
fees = int(cluster.send("POST", "/v1/read", {"keys": [wallet]})["rows"][0]["value"])
refused = sum(count for answer, count in paid.items() if answer.startswith("refused"))
faults = [f"{name} took {peak} MiB" for name, peak in peaks.items() if peak > budget_mib(name)]
faults += ["the victims did not catch up"] * (not has_caught_up) + ["`verify` failed"] * bool(verified.returncode)
faults += [f"the wallet holds {fees} after {dict(paid)}"] * (not paid["committed"] <= fees <= paid.total() - refused)
for name, stream in judged.items():
    print(f"{name}, from the return on: {stream.between(back)}")
    worst = max(stream.between(zero + start, zero + start + 60).failed for start in range(0, SECONDS, 60))
    answers = stream.between(zero).answers
    if worst >= 0.01 or (not WHOLE and any(answer.startswith("refused") for answer in answers)):
        faults.append(f"{name}: {dict(answers)}")
conclude(faults != [], "; ".join(faults) or f"the outage of {SECONDS} s held up nothing else; peaks in MiB {peaks}")
