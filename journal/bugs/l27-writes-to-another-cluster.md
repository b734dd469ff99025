# L27. Clients committed writes in another cluster

Found by an independent test of the clients, by a model. A dead sequencer's address had passed to another open cluster, which confirmed 37 of 50 writes. Where a replica had the address, writes were refused as `not_a_sequencer`.

## Cause

No call said whom it was for, and no client checked who answered.

## Fix

Every call names its node and cluster in the header of [R10](r10-who-answered.md), and any other node refuses it. A connection carries requests only once a status has come over it.
A node of 0.2.0 ignores the header, so the client first compares its name and its cluster's id. No client follows another cluster's description.

A cluster that was restored or founded anew must still judge a running client's history mark. So a client leaves the header out once it has reached its own cluster, reaches it nowhere any more, and finds strangers at two addresses.

## Elsewhere

The feed, and Python's calls for statuses, hashes and tokens, name their node too. Rust's question to a node that does not name itself lacked gRPC's own headers, which a proxy refused.

Two cases cannot be told from the right cluster: a copy, which has the same id, and a stranger that has two sequencers' addresses while all the others are down.

## Tests

`client_writes_to_other_cluster.py` and `replica_at_sequencers_address.py`. `client_meets_successor.py` checks the rule for a cluster that is founded anew.

## Cost

A new connection waits one round trip for its status, or up to a second at a sequencer whose core is stalled.

**Still open.** `client_writes_to_other_cluster.py` with `CASE=copy` shows the command writing to a copy. `client_takes_stranger_for_successor.py` shows all four clients writing to a stranger, if they have not committed before.
