# Tenants in the API: memory and processor time

## The problem

An outside review opened 100 connections with a read-only token, and sent 31 MiB of an unfinished
body on each. The sequencer passed 2 GiB. Unread answers had a budget, but bodies, streams, receive
windows and connections had none. Also, all connections shared four threads and one FIFO queue to the
core, so one token's large or numerous requests delayed every other token's checkout.

## Memory

| Option | Why not, or why |
|---|---|
| one total for the node | one token takes all of it |
| a fixed quota for each token | a thousand tokens need tiny quotas, and a cluster with one token wastes nearly everything |
| evict the largest holder | it needs a list of everything that each token holds, and a way to cancel each item |
| **half of what the others leave free** | chosen: two counters, no setting, and some room always remains |

Under that rule, a token that holds less than about a sixth of the pool is never refused because of two
greedy tokens. Each further greedy token halves what is left, which is the rule's weakness.

Three things had to change before the accounting could be true.

- **gRPC's framing is now our own.** Tonic allocates the length that a client announces, and keeps a
  stream's buffers at the size of its largest message.
- **HTTP/2's stream window fell from 2 MiB to 256 KiB,** because a pipeline must reserve its whole window
  when it opens. One stream still carries 250 MB/s over a round trip of 1 ms, but only 2.5 MB/s over 100 ms.
- **JSON errors no longer quote long strings.** Serde would have turned 31 MiB of control characters in
  the wrong field into a message six times as long.

## Processor time

A fair scheduler inside one runtime would have to interrupt TLS and HTTP/2, which are not our code. The
kernel already has such a scheduler, so a connection moves to its token's own threads after its first
call. Large bodies are decoded on a helper thread at low priority, which helps an open cluster too. The
core takes equal parts from one queue for each token. The limit on that queue's length is gone, since
every batch holds a reservation.

## What was measured

A secure cluster of six nodes ran with `--memory-mb 512` on a 32-core machine, whose load average from
other work was 50 to 70. Two tokens attacked one sequencer for 7 s at a time, while a third made 270
calls a second over HTTP/1. None of the third token's calls failed in these runs.

| Attack, from each of two tokens | The sequencer's peak, MiB | The third token's p99, ms |
|---|---|---|
| none | 57 | 29 |
| 60 unfinished bodies of up to 31 MiB | 130 | 22 |
| JSON bodies of 31 MiB, without pause | 260 | 27 |
| 1,500 connections with large headers | 179 | 36 |
| 40 connections of 4,000 calls that each announce 31 MiB | 252 | 25 |
| 1,200 pipelines that read nothing | 148 | 30 |
| a flood of status calls | 242 | 25 |
| 100 connections of 4,000 calls for metrics, with their windows shut | 312 | 72 |
| 100 connections that send calls and never read | 279 | 44 |
| reads of 8 MiB that are never read | 393 | 166 |

The last row is the cost of executing those reads, before admission went by cost. With that admission,
two runs gave a p99 of 76 and 108 ms. Nine attacks at once for three minutes gave a peak of 403 MiB,
a p99 of 41 ms and no failed call. A later minute of the same gave 431 MiB and 61 ms.
The peaks include freed memory, which the allocator keeps until the
node comes within 256 MiB, or a quarter, of its budget. 47 s after a single attack the sequencer was back at 67 to 110 MiB, and
after the long one at 185.

For ordinary trades, the API's threads take the same processor time as before: 2.20 s against 2.30 s
in an open cluster and 2.86 s against 2.83 s in a secure one, for 20,000 trades a second.
The whole cluster took 1 to 3% more, nearly all of it on the cores' threads. The likely cause is that the
recorded [profile](../tools/pgo) no longer fitted the server's crate, whose dependencies had changed.

## Wrong guesses

The first version admitted a call if its token had room, and then charged for the response and for
HTTP/2's tables without asking, on the theory that those were small. A call for metrics reserved 8 KiB,
and its response was larger. So two tokens with shut windows overdrew the whole pool, and half of the
third token's calls were refused. Responses and tables now ask for room like everything else.

The connections that were refused for lack of room also counted as strangers, and pushed out other
callers' handshakes. They now give way first.

## Not done

- What hyper, h2 and rustls hold is estimated and not measured. A tiny data frame keeps a whole read
  buffer of 16 KiB alive, so crafted frames can make a stalled stream hold more than it has reserved.
- A flood of handshakes delays other callers' new connections, since nobody has shown a token by then.
- The peers' backlogs are bounded, but each peer may always have one message of any size, and frames
  that have partly arrived are not counted.
- These attacks left the cores' own shares nearly empty. Filling both at once was not tried here.
- An open cluster is one tenant, and can use only half of the API's share.
