"""A table of tokens that is written into one stopped replica's folder makes its author an administrator on every node.

The forger has no certificate and no token. He adds a token, raises the version and puts the checksum right.
"""
import base64, hashlib, zlib

from traffic import *

cluster, forged = Cluster(secure=True), "lockstep_forged"
honest = cluster.grant("honest", "admin")
time.sleep(1)
cluster.kill("rep-0-2")
path = f"{cluster.dir}/rep-0-2/tokens.json"
table, _, *rest = open(path).read().splitlines(keepends=True)
table = json.loads(table)
digest = base64.urlsafe_b64encode(hashlib.sha256(forged.encode()).digest()).decode().rstrip("=")
table["tokens"]["forged"] = {**table["tokens"]["honest"], "tenant": 3, "hash": digest}
text = json.dumps({**table, "version": 2}) + "\n"
open(path, "w").write(f"{text}checksum: {zlib.crc32(text.encode()):08x}\n" + "".join(rest))

write = lambda token: word(cluster.send("PUT", "/v1/keys/coins", b"1", token=token))
cluster.start("rep-0-2")
answers, end = Counter(), time.time() + 5
while time.time() < end:
    answers[write(forged)] += 1
assert cluster.ready("rep-0-2") and write(honest) == "committed", "the control failed"
conclude(answers["committed"] > 0, f"the forged token's writes ended {dict(answers)}")
