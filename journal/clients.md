# Clients that install: TypeScript, blocking Python, and Go's path

A new user found no client for Node, a Python client that needed asyncio and the very newest protobuf, and a Go module that `go get` refused.
With many trades at once, Node's `fetch` managed 417 a second and Python 1,830.

## Every feature through every interface

`tests/speed/interfaces.py`, with two partitions whose folders are in memory. Medians in milliseconds, at high priority on a busy 32-core machine, so differences under a third are noise.
Every answer is checked. A client's time includes its `conform` program's JSON, which is most of a large page's time. HTTP is driven by 64 Python threads, which are its limit for many trades.
The program starts a process for each request, and its feed is the Rust client's.

| | 1 trade | 64 at once | 5,000 at once | Page of 20 | Page of 16,000 | 2 keys | 4,000 keys | Feed of 10 | Feed of 5,000 |
|---|---|---|---|---|---|---|---|---|---|
| HTTP | 4.8 | 44 | 2,039 | 7.2 | 26 | 4.1 | 9 | 5 | 84 |
| the program | 22 | 128 | | 22 | 58 | 23 | 58 | 37 | 72 |
| Rust | 5.0 | 5 | 92 | 3.3 | 23 | 2.7 | 10 | | |
| Go | 4.9 | 10 | 216 | 3.1 | 23 | 4.8 | 12 | 13 | 44 |
| TypeScript | 5.0 | 15 | 365 | 5.0 | 40 | 4.9 | 17 | 17 | 68 |
| Python | 5.0 | 15 | 1,154 | 4.9 | 56 | 4.9 | 20 | 16 | 115 |

One request takes a tick everywhere. The worst gap between the clients was Python with many trades, where a gRPC call for each took half of the CPU time.

## Copies that are ready together share a call

| Option | Result |
|---|---|
| a call for each copy | the baseline |
| a pipeline that stays open, as in Rust | not built. It reserves 512 KiB on every sequencer for every client, and Python and Node run as many processes |
| **a pipeline for each batch of 8 to 120 copies** | chosen. It keeps no state between calls, and presents the newest history mark, as a single call does |

Each pair is from one run:

| | A call each | Shared |
|---|---|---|
| Python, 64 and 5,000 trades at once | 30 and 2,003 ms | 14 and 1,270 ms |
| Python, CPU for each of 5,000 calls | 416 µs | 236 µs |
| Python, 64 callers in a loop | 3,600/s | 5,100/s |
| TypeScript, 64 and 5,000 trades at once | 28 and 804 ms | 16 and 377 ms |

The cost is doubt. If a batch fails, its unanswered copies are *unknown*, where single calls might have been refused, as when a token is revoked or has no room.
So after a failed batch the client sends singly until the sequencer gives a good status.

Two wrong guesses:

- Callers in a loop drift apart, and almost half of their copies go singly. Batches from 4 or 2 copies cut the calls from 1,900 to 1,100 and 730, and gained nothing: 5,100/s and 4,900/s.
- asyncio's semaphore and the type checks were 18% of a profile. A queue of our own and shorter checks gave 219 µs against 236, within the noise. That commit is reverted.

Python is still twelve times slower than Rust here. A fifth of what remains is its garbage collector, and the rest is spread over asyncio and building messages.
The program still has no way to send many calls from one process.

## TypeScript's transport

The first version used grpc-js, and hung in the shared case that connects beside a paused node of a secure cluster. grpc-js neither times out nor cancels a TLS handshake, so the process never exited.
It also warned at each connection to an IP address. The client now frames gRPC itself on `node:http2`, and owns its sockets. The speed is the same: 377 ms against 368 for 5,000 trades.

npm ignored `#path:` in a git URL. So the repository's root has a small `package.json` that stands for the client, and a test keeps the two alike.

## Python

The blocking client runs the asyncio one in a thread, and its methods are derived from that client's. A second client on grpcio's blocking calls would have repeated the rules for resending, and still needed a thread to follow the cluster.

protoc makes its Python refuse any older runtime. Generating with an old protoc would tie the build to an old Python. The check is cut out instead, and the tests install the client with protobuf 3.20.3 and with the newest.

## Go's path

`go get` needs a host name, and the project owns none. A name under `.invalid` can never be someone else's, and `.git` in the path makes Go ask git directly, which `insteadOf` then sends to any copy.
The package is a folder for `GOPROXY`. Its version has a hash of the source, because Go would keep the first build of a version for ever. The path will change once more if the project gets a host.
