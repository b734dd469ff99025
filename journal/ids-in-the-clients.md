# Ids in the clients: no write asks the time

**Problem.** Every write first asked a sequencer for the log's time, so that no copy could have a stale date ([R7](bugs/r7-held-copy.md)). That cost a round trip and a sixth of the servers' CPU.
Each client also remembered the first dates of 100,000 ids, and the frontend scanned refused bodies for ids to renew. A chosen id still paid twice after 12 minutes.

**Choice.** With dated ids and receipts, a stale date can no longer pay twice. It only costs an `expired`, or at worst a true *unknown*. So the clients date an id by whatever time they last heard,
and the question, the remembered dates and the scanner are gone.

| Question | Answer | Why not otherwise |
|---|---|---|
| How old is a time? | as old as the question that brought it, by the worse of the monotonic and the wall clock | counted from its arrival, an answer that lay in the socket through a freeze would look fresh |
| Which times count? | a status that says `serving`, an answer with a position or `expired`, and Describe | a refusal can come from a sequencer that was cut off an hour ago. Describe now gives 0 from such a sequencer, so that a command's one write has a date |
| Which of two times wins? | that of the later question, even if it is earlier | with the larger one, a client of a rebuilt cluster would be refused for good |
| How old may it be? | a minute, or a quarter of the window | adding the client's elapsed time could pass the log's, which stands still in some outages |
| When is the id made? | just before the first copy leaves | a client that has connected through a replica has no time for its first milliseconds, and would leave receipts |
| When is it replaced? | only after `expired`, and only if no caller has seen it | "every copy was refused" proves nothing behind a proxy that repeats requests |
| Is a far date retryable? | not over 10^12, nor an hour ahead of a sequencer that is in touch | a restarted sequencer knows the time 0, so distance alone would refuse an honest date for good |

`--first-sent-ms` stays, as a deadline, because scripts pass it. The libraries' `first_sent_ms` went.

## Measured

Two partitions, one lane, 4,000 trades/s for 10 s among 20,000 players, on four cores of a machine with a load average over 60. The runs alternated. Only rows with the same servers can be compared, since
only `a27f4ec4` was built with a profile that fits.

| Servers | Benchmark | The servers' CPU, s |
|---|---|---|
| `a27f4ec4` | `a27f4ec4`, which asks the time | 7.8, 8.6, 10.9 |
| `a27f4ec4` | new | 7.0, 9.2, 9.7 |
| new | new, dated ids | 9.4, 11.9, 12.1 |
| new | new, `--chosen-ids` | 12.1, 12.3, 11.6 |
| new | `a27f4ec4`: asks the time, and has chosen ids | 12.1, 14.1, 14.5 |

Dropping the question saved about 6% on the old servers and 11% on the new ones. The noise is as large as that.

## Wrong guesses

- The clients' limit of half the window on a timeout seemed needless, and it is for safety. But the benchmark relied on it against older servers, and resent an id for 60 s where 4 s were allowed. It now has that limit itself.
- No real freeze can hide from Go's clocks in a test, since Go does not read them through the C library. `test_frozen.py` uses a relay that describes a longer window than the cluster has, which to the client is the same.

## The clients' surroundings

| Fault | Tried | Chosen |
|---|---|---|
| Python kept a stale address for 30 s | grpcio has an option for that interval, but none for its backoff after a name was missing | the client resolves the name after each failed poll, and hands grpcio the addresses. `loop.getaddrinfo` failed in threads that outlive the main one, so it uses a thread of its own |
| A forked worker hung or crashed | refusing only beside an open client was not enough: after `close`, five forks of five hung or crashed, until the garbage collector had freed the channels | an error in the child if any channel existed, and a collection before the fork if all are closed. To make such a fork work, the client would have to leave grpcio |
| Go and Python obeyed `https_proxy`, and Rust did not | | none does |
