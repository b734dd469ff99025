# Convoys

**Problem.** A lane's leader took each request through admission by itself, and its one thread was full near 250,000 trades/s. The aim was 600,000/s for a lane,
and 7 µs a trade for its three sequencers together. [The floor](intake-cost.md) is about 3.

**Result. Both aims are missed.** One run of each, on an idle machine of 32 cores without AVX-512, with a stale compiler profile. *Before* is `80b28dd2` and *after* is `6b7696cc`.
That also has [early refusals](floods.md) and changes to the replicas, so the convoys' own gain was not measured apart.

| | Before | After |
|---|---|---|
| commits a second through one lane, with 600,000 offered | 222,000 to 257,000 | 313,000 to 352,000 |
| µs a trade for three sequencers, at 200,000/s on 8 cores, after 16 s | 9.2 | 9.5 |
| of that: the leader's core; its API threads; both followers' cores | 3.4; 2.9; 2.5 | 3.0; 3.3; 2.7 |

At 250,000/s, 97% of the trades rode in convoys. Why the API's share rose is not known. Writing answers straight into their frame should have lowered it, and the stale profile may be the cause.
In a cluster's first seconds, a trade costs 11.5 to 11.7 µs with either build.

## Where to form them

| Option | For | Against |
|---|---|---|
| On the API's threads, as an earlier trial did | the core would touch about 250 bytes of a request, and not 650 | a request's route and hot key are the core's knowledge, so skewed traffic would unpack most convoys. One message holds too few requests, and unary calls none. The simulator would not see it |
| **In the core, over one turn's requests** | exact: riders have equal charges. It gathers across connections, and every story takes it | the core still reads, routes, copies and frees each request. We estimated 0.3 µs more than the first option |

Only the second was built. A rider keeps its whole `Submission`, so a convoy can be split at any moment, even in a gate's line, into exactly the requests that it stands for. Lost batches, timeouts,
stuck keys and raised allowances therefore kept their code. The trial had given up at a gate's line, which is where requests are at peak.

A convoy is limited to a quarter of the overdraft, or it would wait for a grant where most of its riders alone would not. While it waits, one rider in four is counted as a writer of its keys.

## What went wrong

- **A wider allowance was taken once for a whole convoy.** Its risk must count each rider. The longest wait of a trade beside expensive calls of its procedure rose from 71-86 ms to 85-104, on 20 seeds. Its story caught that only after a later change.
- **The story of two busy shops failed on its own seed,** with 7 split beats. Nine other seeds had 0 to 2, with convoys or without. A family's cadence followed whichever of two equal sets was busier at the moment. It now goes to the lowest host among those that are about as busy.
- **We expected the leader's core to halve.** Admission was a smaller part of it than the rig had suggested.

## What is left

Samples of a leader's core with convoys, at 70,000 trades/s on a busy machine, in one run:

| | Share |
|---|---|
| the gateway: taking in, copying to the batch, three results, answering, freeing | 25% |
| the kernel: sockets and wake-ups | 17% |
| the kernel: page faults, while the logs grow | 10% |
| routing loans, planning, heat, hashes, and the log's codec | most of the rest. None has over 3% |

The gateway's quarter is cache misses on what another thread wrote. An arena for each message, freed by the API's thread, might halve it. No step of that size reaches 600,000/s.
That needs the leader's socket work, or the gateway, on another thread. Until then, add lanes.

A frame costs an API thread about 15 µs, by our estimate from the runs with many thin streams. There the API took 11 to 16 µs a trade, against 4 with full frames. Holding frames in the client was not tried, since it adds to the wait.
