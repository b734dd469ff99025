# Clients and tools for a game's backend

**The problem.** A client that retries wrongly charges a player twice, and one that says "refused" too
soon loses a sale that happened. Three clients can each get that wrong in their own way.

## Three clients, one set of cases

The Rust client batches onto streams, and one task owns every request. Go and Python instead make one
gRPC call a copy, so that a request is one loop that fits on a screen. Binding them to the Rust client
was not tried: it would have put a Rust toolchain into every game server's build.

Single runs of 8 s, open loop, 2 lanes. The machine was shared, with a load average over 100 on 32
cores, so trust the CPU column more than the waits. No request failed.

| Client, updates a second | CPU each | p99 ms | max | with a lane leader stopped for 2 s: p99 | max |
|---|---|---|---|---|---|
| Go, 5,000 | 117 µs | 57 | 99 | 73 | 141 |
| Python, 1,000 | 401 µs | 67 | 95 | 42 | 89 |
| Python, 2,500 | 299 µs | 271 | 316 | 366 | 423 |

**What went wrong.** The first Python client collapsed at 2,500 a second: 17,503 of 20,000 requests
failed, at 882 µs each. A turn of a busy event loop outlasts the 30 ms after which a sequencer counts
as quiet, so the client can take its own silence for the sequencer's and hedge, which makes the turns
longer still. It now keeps 512 requests in flight at most, and does not hedge on a timer that woke late.
The two went in together. At 4,000 a second, which is more than it can do, it falls behind and fails nothing.

**Left as it is.** Cancelling the copies that lost resets their streams. A node that wakes from a pause
to many of those may close the connection, as its defence against floods of resets. What was on it is
sent again.

The shared cases were checked with planted bugs:

| Bug | Cases that failed, of the three with pauses |
|---|---|
| no hedging (Go, Python) | 2 each |
| a new id for each copy (Python) | 3 |
| "refused" although a copy was unanswered (Go) | 1 |

A real cluster cannot refuse one copy and sit on another on cue, so Go and Python also have six stories
against scripted sequencers.

## Descriptions that cannot drift

The OpenAPI file is written by hand, since the JSON API is too: bytes as text, and empty fields left
out. So the test goes both ways. Every real answer must fit a schema that allows no other field. And
the server, given a misspelt field, lists the ones it takes, which must be exactly those described.

On its first run it found five fields of `/v1/status` that had been added meanwhile. The test of the
README found that `status` came last in every answer, because keys were sorted, and not first as shown.

## `lockstep try`

It runs the call twice: once with nothing declared, to find the keys, and once with exactly those. One
run would do for the keys, but a scan's fuel depends on how many keys are declared.

A trap has no key of its own, so the sandbox remembers the handle of the last one used, at one store for
each row. An abort's message is part of its request's record, and so of the state hash: changing the
wording changes what replicas must agree on, and all of a partition must change together.
