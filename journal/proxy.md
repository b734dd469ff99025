# The proxy, and thin clients

Game servers are written in C#, Java and C++, which had only plain HTTP. With a leader paused for 2 s, a study's 63 lines of C# waited 1,053 ms, where Go waited 55. Go's client has 1,900 lines of policy, and three more ports would each have to follow every change.

## What was built

`lockstep proxy` is the nodes' own routes in front of the Rust client. The routes are generic over a `Runner`, and the watches over a `Watcher`. HTTP/1, HTTP/2, the checks of spelling and headers, and gRPC's framing are the same functions.

- **Making `Frontend` itself generic** was rejected by reading. Nearly all of it is about a core, tokens and tenants, which a proxy lacks.
- **Every call without a policy goes on unread,** with the proxy's token. So tokens, the feed and the console needed no code. Watches went that way at first. They would have shared one HTTP/2 window, in which two stalled readers stop the rest, so they use the client's hub.
- **`Describe` gives the proxy's address for every node.** With the real addresses, a client would go round the proxy, and then lack the token. This way `bench` and `verify` run through it unchanged.
- **A caller's history mark is checked, and not simply adopted.** One forged mark would otherwise refuse every caller for good.
- **Other users of the machine** could use any loopback port. A Unix socket has permissions, but Java's HTTP client cannot dial one. `/proc/net/tcp` is a scan of the whole table, and a stall makes HTTP/1 callers open many connections. `sock_diag` is one look-up. A socket that its process has closed is reported as root's, so it counts as unknown.
- **There is no flag to listen beyond the loopback.** The token would then serve anyone, and a token for the callers would travel in the clear.

The thin clients keep the policy that the proxy cannot have for them: they make ids, so that they outlast the proxy itself, and never say *refused* after a copy that may have run. They speak HTTP/1.1, because Java's client has neither trailers nor HTTP/2 without an upgrade.

## Measured

By `tests/speed/hosting.py`, on a secure cluster of four partitions. **The machine had 32 cores and a load of 45 to 70, and the build had no LTO,** so these are poor figures.

| What | Target | Measured |
|---|---|---|
| the longest wait with the leader paused for 2 s | 150 ms | HTTP 28 and 26 ms, C# 46, Java 79. The script's time limit cut off the other runs |
| the wait that the proxy adds, at 2,000 trades/s from the Rust client, three runs in turn | 0.3 ms at p99 | **missed here:** p50 6.0 to 6.3 ms directly and 6.9 to 7.3 through it; p99 13.2 to 13.9 and 14.6 to 18.1. Each hop waited for a core |
| the proxy's CPU for a trade over a gRPC pipeline | 10 µs | 8 µs at 50,000/s on an open cluster, by `lockstep bench`. **100,000/s was not shown:** the cluster refused over half |
| the same over HTTP/1.1 | 10 µs | **missed:** about 42 µs, so a core carries about 24,000/s |
| C#, 16 and 256 callers | | 2,140/s with a p99 of 15 ms, and 16,053/s with 27 ms |
| Java, the same | | 2,109/s with 15 ms, and 17,556/s with 27 ms |

Without the proxy, 16 callers had a median of 8.5 ms from C# and 9.3 from Java, against 6.2 and 6.9 with it, since the proxy finds the leader.
A Rust client behind the proxy hedges to the same proxy, and under overload it failed more than a direct one.

### On a quieter machine

[The report](../docs/performance.md#the-proxy-and-many-clients) has the figures of `1e118ee0` on a machine that ran nothing else. The paused leader and 100,000 trades a second meet their targets. **The added wait and the cost over HTTP/1.1 still miss.**
The cores waited for their host for 13 s during the first two tables' 117 s, for 2 s during the pauses' 81 s, and for 3 s during the third table's 66 s.

| Trades a second | Direct: medians; p99s, in ms | Through the proxy |
|---|---|---|
| 2,000 | 6.32, 6.00, 6.02; 9.70, 9.09, 8.99 | 7.07, 6.23, 6.43; 10.46, 9.30, 9.70 |
| 50,000 | 10.04, 9.25, 8.73; 17.23, 15.22, 14.82 | 10.38, 10.18, 10.44; 17.17, 17.38, 16.80 |

| Through the proxy, which was not held to one core | Its µs a trade | p99, ms |
|---|---|---|
| 100,000/s, twice | 6.5, 6.3 | 25, 23 |
| 150,000/s | 5.8 | 37 |

| Callers, one run each | C#: a second; p99; the proxy's cores | Java |
|---|---|---|
| 16, direct | 1,954; 14 ms | 1,689; 16 ms |
| 16 | 2,076; 15 ms; 0.22 | 1,483; 17 ms; 0.25 |
| 256 | 17,321; 27 ms; 0.85 | 16,475; 25 ms; 0.92 |

The report's cost over HTTP/1.1 is the last row's cores over its rate. Those cores include a warm-up, so it is rough.
