# R10. Nobody checked which node answered

Found by an independent test of the feed, by a model. A replacement got a dead replica's address. The feed gave 14 of 20 transactions, an export exited 0 without its rows, a shrink copied the wrong log, and `status` called the dead replica healthy. A later test found that `verify` counted one replica twice.

## Cause

A call went to an address, and whatever answered there was taken for the node. Only `GetStanding` compared a name, and `GetHash` a partition.

## Fix

Every channel to a node is a `NodeChannel` (`client/named.rs`). It names the node and its cluster in the header `lockstep-node`. `frontend/net/call.rs` refuses a call for anyone else before it is routed, so it has no effect, and names the node in each response. The channel compares that.
A node of 0.2.0 ignores the header, so the channel holds its response back and asks it who it is. A wrong node of 0.2.0 still acts on the call, but the caller sees a failure.

Comparing the partition in each answer was not taken: each new call could forget it, and errors name no partition. Refusing a used address in `replace` would not cover names in DNS.

## Elsewhere

Every gRPC channel of the client, the console and the sequencers was read. Pipelines had the same mistake, which is L27.
Nodes check each other's names in the hello of the peer protocol. `up` probes `/readyz` only of processes that it started, and fails if one cannot listen. `migrate` calls only nodes that it started.
A copy of a cluster has the original's id and names, so the header has the [identity](l27-writes-to-another-cluster.md), which differs. `client_writes_to_other_cluster.py` checks `status` beside a copy.

## Tests

`reused_address_skips_a_partition.py` in its four cases, `a_call_for_another_node_or_cluster_has_no_effect_and_says_who_answers`, and for nodes of 0.2.0 `a_node_at_a_dead_siblings_address_is_not_counted_twice`.

## Cost

One header each way. Up to four further calls a second to each node of 0.2.0 that is in use.
