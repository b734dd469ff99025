# Security

**The problem.** Anyone who could reach a port could mint coins or vote. The cure may cost checkout 5%
for tokens and 15% for TLS, and must not become a new thing that checkout, or the person on call,
depends on.

## Where tokens live

None of the other options was built.

| Option | Against it |
|---|---|
| a file on each machine | revoking means reaching 600 machines, and missing one goes unseen |
| a row, read for each call | every trade would depend on one partition, and `status` on a majority |
| signed tokens | revocation still needs a list on every node, so it adds a key and removes nothing |
| a row that every node polls | replicas cannot submit, and a node that restarts while that partition is down knows nobody |
| **a row, with a copy on each node's disk, spread by gossip** | two mechanisms |

The row decides, and the copies serve. The table is one value with a version, so merging two copies
is taking the newer. One key without a tag is also simpler to protect than a range: no prefix can
cover it, and the one check in `Access::validate` holds for declared and discovered keys alike.

Two holes were found by thinking through restarts, and each has a test. A sequencer that slept through
a revocation would take the old token, so it now runs nothing until it has asked another. And one
that dies just after committing a change tells nobody, so sequencers also read the row.

A separate space of request ids for each token would stop squatting. It was rejected because a retry
after a token's replacement would then run twice, which breaks a promise to prevent a nuisance.

## TLS

Peers use rustls inside the existing event loop. The driver reads the socket itself and hands rustls
the bytes, so a turn is still one read and one write. `ring` was chosen over `aws-lc-rs` because it
needs nothing new to build. It has no post-quantum key exchange.
