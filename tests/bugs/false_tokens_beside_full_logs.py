"""While the share for epochs is full, a false copy of the tokens that stays on one replica is not overruled.

The copy undoes a revocation, so no other node takes it, and no sequencer sees a reason to read the catalog.
The revoked token can then see that replica's status.
"""
import base64, hmac, zlib
from order_tools import *

cluster = Tuned({"memory_mb": 512, "epoch_interval_ms": 1}, partitions=6, lanes=6, secure=True)
stolen = cluster.grant("stolen", "admin")
cluster.kill(*(f"seq-{lane}-{zone}" for lane in (3, 4, 5) for zone in range(3)))
watched, tags = cluster.sequencers[:9], tags_on(1, 6, 50)
load = Stream(cluster, 600, lambda number: ("/v1/read", {"keys": ["{%s}" % tags[number % 50]]}), nodes=watched)
end = time.time() + 240
while not all(any("too many epochs" in note for note in status(cluster, it).get("notes", [])) for it in watched):
    assert time.time() < end, "set-up: the share for epochs did not fill"
    time.sleep(1)
load.stop()

name = "rep-1-0"
old = json.loads(open(f"{cluster.dir}/{name}/tokens.json").readline())
assert word(cluster.send("DELETE", "/v1/tokens/stolen", node="seq-0-1")) == "done", "set-up: the revocation failed"
time.sleep(8)
cluster.kill(name)
path, pem = f"{cluster.dir}/{name}/tokens.json", open(f"{cluster.dir}/certs/{name}.pem").read()
text = json.dumps(old | {"version": 1000}, separators=(",", ":")) + "\n"
table = f"{text}checksum: {zlib.crc32(text.encode()):08x}\n"
key = base64.b64decode(pem.split("LOCKSTEP SEAL-----")[1].split()[0])
with open(path, "w") as file:
    file.write(f"{table}seal: {base64.b64encode(hmac.digest(key, table.encode(), 'sha256')).decode()}\n")
cluster.start(name)
time.sleep(15)
is_let_in = "node" in cluster.send("GET", "/v1/status", node=name, token=stolen)
conclude(is_let_in, f"after 15 s, the revoked token {'sees' if is_let_in else 'cannot see'} the status of {name}")
