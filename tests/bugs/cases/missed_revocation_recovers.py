"""An admin's token is revoked while two of the epoch log's five members are down. They come back
while all other nodes are out of reach, so neither can hear of the revocation.

The token then vouches for one's log, as `lockstep recover` does. Neither may take that from it, nor
a claim of `lockstep replace`. CONTROL=1 leaves the other nodes running.
"""

import grpc
from common import CONTROL, Cluster, conclude, until

cluster, unwitting = Cluster(partitions=2, lanes=2, secure=True), ["seq-0-1", "seq-1-1"]
stolen = cluster.grant("stolen", "admin")
cluster.kill(*unwitting)
assert until(lambda: cluster.pay("ann") == "committed", 30)
assert "tokens" in cluster.send("DELETE", "/v1/tokens/stolen")
if not CONTROL:
    cluster.kill(*set(cluster.names) - set(unwitting))
cluster.start(*unwitting)


def has_compared_tokens():
    notes = cluster.notes(unwitting[0])
    return notes is not None and not any("with a sequencer's" in it for it in notes)


assert until(has_compared_tokens, 30)
trust = grpc.ssl_channel_credentials(open(f"{cluster.dir}/certs/ca.pem", "rb").read())
channel = grpc.secure_channel(f"127.0.0.1:{cluster.ports[unwitting[0]]}", trust)


def outcome(method):
    """An empty message is refused for what it says only once the token has passed."""
    call = channel.unary_unary(f"/lockstep.v1.Recovery/{method}")
    try:
        call(b"", metadata=[("authorization", f"Bearer {stolen}")], timeout=30)
    except grpc.RpcError as error:
        is_stopped = error.code().name == "UNAUTHENTICATED" or "the node waits" in error.details()
        return "stopped" if is_stopped else f"judged: {error.details():.60}"
    return "taken"


outcomes = {it: outcome(it) for it in ("Vouch", "Announce")}
conclude(set(outcomes.values()) != {"stopped"}, f"the revoked token's calls were {outcomes}")
