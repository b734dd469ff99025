"""While the logs cannot be trimmed, a secure cluster's own reads of its tokens go on adding epochs beyond their share.

Lane 3 and both its deputies are down, and a light load fills the share. The sequencers' reads must then stop. A revocation must
still work, and each sequencer must read the tokens after it, since the one that made it could have died before telling anyone.
A false copy that a replica then spreads must be overruled too.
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


def committed():
    """By each sequencer so far, once several of its reads have been due."""
    time.sleep(8)
    return [counter(cluster, it, "committed") for it in watched]


def restart_with_a_false_version(name):
    cluster.kill(name)
    path, pem = f"{cluster.dir}/{name}/tokens.json", open(f"{cluster.dir}/certs/{name}.pem").read()
    text = json.dumps(json.loads(open(path).readline()) | {"version": 1000}, separators=(",", ":")) + "\n"
    table = f"{text}checksum: {zlib.crc32(text.encode()):08x}\n"
    key = base64.b64decode(pem.split("LOCKSTEP SEAL-----")[1].split()[0])
    with open(path, "w") as file:
        file.write(f"{table}seal: {base64.b64encode(hmac.digest(key, table.encode(), 'sha256')).decode()}\n")
    cluster.start(name)


first, idle = committed(), committed()
answer = word(cluster.send("DELETE", "/v1/tokens/stolen", node="seq-0-1"))
told, last = committed(), committed()
tried = [word(cluster.send("GET", "/v1/tokens", node=it, token=stolen)) for it in watched]
print(f"committed: {first}, then {idle}; after the revocation {told}, then {last}")
restart_with_a_false_version("rep-1-0")
time.sleep(12)
assert any("version 1000 " in open(f"{cluster.dir}/{it}.log").read() for it in watched), "set-up: the false copy did not spread"
versions = [counter(cluster, it, "tokens_version") for it in watched]
faults = [f"the sequencers hold versions {versions}"] * (set(versions) != {2})
faults += ["the reads went on"] * (first != idle or told != last)
faults += ["a sequencer did not read the revocation"] * any(old == new for old, new in zip(idle, told))
faults += [f"revoking gave {answer}, and the token then {tried}"] * (answer != "done" or set(tried) != {"refused:unauthenticated"})
conclude(faults != [], "; ".join(faults) or "the reads stopped, except after a revocation and a false copy")
