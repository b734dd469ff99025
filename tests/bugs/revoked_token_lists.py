"""A sequencer that was down during a revocation lets the revoked admin token list the tokens, until it hears from a peer."""
from traffic import *

cluster = Cluster(secure=True)
stolen, name = cluster.grant("stolen", "admin"), "seq-0-2"
time.sleep(2)
assert '"stolen"' in open(f"{cluster.dir}/{name}/tokens.json").read(), "set-up: the node has not stored the token"
cluster.kill(name)
assert cluster.ready("seq-0-0")
assert word(cluster.send("DELETE", "/v1/tokens/stolen", node="seq-0-0")) == "done", "set-up: the revocation failed"
cluster.kill(*list(cluster.processes))
cluster.start(name)
time.sleep(3)
assert "node" in cluster.send("GET", "/v1/status", node=name), "set-up: the node does not answer"
is_listed = "tokens" in cluster.send("GET", "/v1/tokens", node=name, token=stolen)
conclude(is_listed, f"the revoked token {'lists' if is_listed else 'cannot list'} the tokens at {name}")
