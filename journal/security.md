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

(The table has since moved from its row to [the catalog](catalog.md).)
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

## What it costs

Server CPU in µs for each committed trade, from `lockstep bench` on 2 partitions and 1 lane, with
20,000 players for 10 s. The machine was badly shared (32 cores, load 68 to 110), so waits mean nothing
here. "Tokens" is a throw-away build with TLS switched off, a mode that the program does not have.

The first attempt ran the modes in turn, and was dropped after one pair (219 open, 260 secure): as the
table shows, the same mode moves by more than that with the neighbours' load. So each round runs all
three at once, on fresh clusters started in rotating order, and only a column may be compared.

| Trades/s | Mode | 1 | 2 | 3 | 4 | 5 | 6 | Over open | Worst round |
|---|---|---|---|---|---|---|---|---|---|
| 4,000 | open | 194.0 | 201.5 | 207.9 | 196.3 | 264.4 | 213.5 | | |
| | tokens | 202.2 | 211.0 | 207.2 | 204.0 | 265.2 | 208.9 | 1.6% | 4.7% |
| | tokens and TLS | 205.7 | 214.9 | 218.7 | 215.5 | 283.9 | 222.4 | 6.5% | 9.8% |
| 10,000 | open | 112.6 | 126.7 | 130.8 | 157.4 | 145.6 | 97.7 | | |
| | tokens | 114.2 | 127.3 | 131.7 | 156.2 | 147.7 | 96.6 | 0.4% | 1.4% |
| | tokens and TLS | 119.9 | 132.2 | 137.2 | 167.9 | 156.6 | 100.1 | 5.6% | 7.6% |

At 20,000 trades/s the starved machine failed trades in five rounds of six, open or not. The one whole
round gave 67.9, 68.7 and 70.0. "Open" is the same program, so it too matches each request against a
role. Neither a large cluster nor the cost of handshakes under a flood was measured.

## A wrong guess

A test of slow clients sent half of HTTP/2's preface and expected silence until the timeout. `hyper`
answers that with 400 at once. The test now sends the whole preface and then nothing.
