# The driver: sockets, timers and the API

**The problem.** The design study found that messages are the budget and bytes are not. The driver
decides what a message costs, and how many wake-ups stand between a request and its answer.

All numbers are from three runs on a 32-core virtual machine that was shared with compilers (load
about 11), on loopback, with throw-away test programs.

## One thread for sockets and protocol

The core and the peers' sockets share a thread, on `mio`. A turn's messages to one peer are encoded
straight into one frame and leave in one write.

| Messages of 200 bytes in a frame | CPU for a frame, both ends on one thread |
|---|---|
| 1 | 3.8 to 3.9 µs |
| 20 | 7.2 to 9.2 µs |

So one more message costs a twentieth of one more frame. That leaves out waking the receiver, which
the last row of the pipeline table suggests is far more than either. A task for each connection
would add such a hand-off to every frame in each direction. It was not built.

## Timers

`mio` rounds its timeout up to a millisecond. Lateness of 1,000 sleeps of 0.2 to 2.2 ms:

| | median | p99 |
|---|---|---|
| `epoll` timeout | 591 to 606 µs | 1.1 ms |
| timer descriptor | 38 µs | 126 to 146 µs |

The descriptor won. It is set again only for an earlier deadline, so most turns make no extra call.
`epoll_pwait2` would do too, but needs Linux 5.11.

## The pipeline

A stream is decoded, sealed and answered on one API thread, and crosses to the core in batches. CPU
of the API thread for one trade (four keys, four arguments, an id), against a stand-in for the core
that answers at once, with the system allocator, and before `Submission::new` did any encoding:

| Requests in a message | CPU a request | Requests/s on one stream |
|---|---|---|
| 500, with 20,000 in flight | 1.4 to 1.6 µs | 590,000 to 720,000 |
| 200, one message at a time | 1.8 to 2.0 µs | 280,000 to 330,000 |
| 16, one message at a time | 5.8 to 6.5 µs | 68,000 to 71,000 |
| 1, one message at a time | 68 to 71 µs | 5,400 to 5,700 |

A lone message costs about 70 µs whatever is in it, so it is the client's batching that makes the API
cheap.

**A mistake.** The first version let the generated service decode each message whole. An empty
request is 2 bytes on the wire and a few hundred in memory, so by arithmetic one legal 32 MiB message
could take gigabytes. Requests are now split off and counted one at a time (`frontend/codec/wire.rs`), which
also lets a malformed one be refused without ending its stream.

## Cold reads

Loads go to at most eight threads in chunks of eight. Reading 10,000 random rows of 1 KB, 100 at a
time, from a 500 MB store that had been dropped from this machine's page cache (its host's may have
kept it) ran at 35,000 to 40,000 a second, for 50 to 63 µs of CPU each.
