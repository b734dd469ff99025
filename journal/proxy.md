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

By `tests/speed/hosting.py`, on a secure cluster of four partitions. **The machine had 32 cores and a load of 45 to 70, and the build had no LTO,** so these are poor figures, and none was taken on a quiet machine.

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
