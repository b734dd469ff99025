"""With the least memory budget, the death of one replica stops all ordinary trades for minutes.

This is dead_replica_fills_log.py without any large request: 20,000 of the benchmark's trades a second fill the log within the
4,000 epochs for which it is kept for the dead replica. Everything is then refused, so an epoch takes 100 ms instead
of 5. The benchmark is stopped at that point, and only 50 writes a second go on.

With a third argument `control`, no replica is killed.
"""
from raw_pipeline import *

cluster = Tuned({"memory_mb": 512}, partitions=2)
bench = subprocess.Popen([BINARY, "bench", "--endpoint", f"127.0.0.1:{PORT}", "--players", "200000", "--rate", "20000",
                          "--seconds", "60"], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
atexit.register(bench.kill)
assert any(line.startswith("measuring") for line in bench.stderr), "the benchmark did not start"
node = leader(cluster)
checkout = Pipeline(cluster, node)
paying = Steady(checkout, "pay", 50, lambda n: options(2000) + update(add("{probe%d}/coins" % n, 1)))
time.sleep(2)
if "control" not in sys.argv:
    cluster.kill("rep-0-2")
died = time.time()
time.sleep(25)
bench.kill()
ended = time.time()
time.sleep(30)
paying.stop()
now = status(cluster, node)
print(f"epoch {now['epoch']}, {now.get('notes')}")
assert checkout.drain().tally("pay", end=died).failed < 0.05, "writes failed before the fault"
beside, after = checkout.tally("pay", died, ended), checkout.tally("pay", ended + 5)
print("beside the benchmark:", beside)
conclude(after.failed > 0.05 or beside.failed > 0.2, f"from 5 to 30 s after the benchmark was stopped, writes had {after}")
