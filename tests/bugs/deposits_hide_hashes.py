"""A flood of deposits into long values leaves a partition without hashes for as long as it lasts.

Its replicas then stop comparing themselves, and neither `/v1/hash` nor `lockstep verify` gets an answer.
"""
from stalls import *

cluster = Faulty({"memory_mb": 512})
keys = ["{v%d}/text" % number for number in range(200)]
for key in keys:
    while word(cluster.send("POST", "/v1/update", {"mutations": [{"key": key, "put": "z" * 262000}]})) != "committed":
        time.sleep(0.05)
deposits = lambda turn: [{"key": keys[(8 * turn + at) % len(keys)], "deposit": 1} for at in range(8)]
flood = Stream(cluster, 300, lambda turn: ("/v1/update", {"mutations": deposits(turn)}), nodes=cluster.sequencers)
counts = lambda name: [cluster.status(node).get("counters", {}).get(name, 0) for node in cluster.replicas]
time.sleep(8)

merged, agreed = counts("sums_merged"), counts("hashes_agreed")
verify = subprocess.run([BINARY, "verify", "--timeout", "60", "--endpoint", f"127.0.0.1:{PORT}"], capture_output=True, text=True)
print(verify.stdout + verify.stderr)
newest = []
for _ in range(10):
    newest.append(cluster.send("GET", "/v1/hash", node="rep-0-0"))
    time.sleep(0.5)
if counts("sums_merged") == merged:
    set_up_failed(f"no sums were merged: {flood.between()}")
missing, compared = sum("hash" not in answer for answer in newest), sum(counts("hashes_agreed")) - sum(agreed)
conclude(verify.returncode != 0 or missing > 0 or compared <= 0,
         f"verify exits with {verify.returncode}, {missing} of 10 calls got no hash, and siblings agreed {compared} times")
