# Replay after a restart or a power cut

## The problem

After a power cut of 200 partitions on 30 machines, at 400,000 trades/s, service was normal 22 s after the restart. The target is 15.
The cores were a third busy on average, so we first blamed round trips. Samples of 3 s and the counters showed four phases.

| Seconds | What happened | How we knew |
|---|---|---|
| 0 to 2 | logs and checkpoints were read | the nodes' logs |
| 2 to 6.5 | sequencers assembled, and waited for each reply of parts in turn | they were 35% busy, and the replicas idle |
| 6.5 to 9 | replicas ran their slices | four cores of each machine |
| 9 to 21 | **probes for row sets timed out in the sequencers' queues, and were sent again** | sequencers were 60 to 98% busy, and relayed 2.7M messages each. A replica asked for 64,000 row sets, two to a message, and needed under 5,000 |

On one machine, under the drop, a restart of one zone's replicas tripled the sequencers' messages of row sets. The replicas sent all their old loans and returns again.

## What changed

| Change | Its own gain |
|---|---|
| **One probe for each sender, paced** at 20,000 a second for each dispatcher (`inbox/requests.rs`) | in the simulator, on 200 partitions: 39,000 relayed messages a sequencer against 152,000, and normal after 2.75 s against 4.25 |
| **Parts are read ahead,** from the sequencer's own logs first and from a leader last (`assemble/parts.rs`) | on 24 partitions, sequencers assemble at 58% of a core, against 43% |
| **A replica that replays beside a serving sibling sends nothing old** | 46,000 messages of row sets a second during a zone's replay, against 115,000. With no replay there are 43,000 |
| **A replay admits 4,096 tasks at a time** (`running/replay.rs`), a probe gets all small row sets at once, and it goes to the replica that last answered | measured together: 40% fewer row sets asked for. The drop's replica served after 2.9 s, against 5.4 and 7.0 on a busier machine |
| **A client parks its requests while no sequencer is open** | with 250,000 requests retrying, the benchmark's client sent its first one 1.2 s after all served. Now it connects as the sequencers start |
| **A busy replica checkpoints every 4 s,** not 10 | two fifths of the log to replay. At 2,000 trades/s a partition, checkpoints and merges take 2.2 µs and 0.66 KB a commit on each replica, against 1.2 and 0.44 |
| Old slices go out 16 to a turn. Nobody stands in for a leader that is in touch until it has been behind for 3 s, or asks for mirrors while all replicas start | not measured apart. The fleet had begun to stand in for a ward 17 times |

With all but the checkpoints, 40 partitions and 10 lanes on one busy machine, at 50,000 trades/s with 1 ms on each link, refused next to nothing from 3 s after the restart. Their p99 was normal after 5 s.

On 48 partitions and 8 lanes at 60,000 trades/s, in one run each, all served after 2.8 s against 6.0, and 7,300 trades failed against 176,000. The p99 was normal after 7 s in both, since the clients' backlog is now committed and not refused.
The machine was busier during the old program's run.

## What lost

**Feeding replicas while the sequencer still assembles.** With probes paced, we expected the two phases to overlap for free. In the simulator it relayed 60,000 messages against 39,000, and took 3.0 s against 2.75.

**A small story of the storm.** With 60 or 100 partitions and dear messages, pacing saved only 13 to 20%, because the probes grow with the square of the partitions. The run on 200 takes five CPU-minutes, so the suite has a unit test of the pace,
beside the power cut of 20 partitions in `sim/tests/wide.rs`.

## What it uncovered

With the new timing, seed 251 restored the right rows and then called the backup damaged. In a long outage a replica merges finished epochs, and it wrote one `EpochEnd` for them all. The backup changed from a sibling's log to that
one within the stretch, so the sibling's last hash seemed to hold on. Every epoch with work now gets an end, with or without a hash. The fix changes the seed's timing too, so a unit test in `hash_history.rs` holds the rule.

## What is left

Reading the logs, assembling and running the slices still follow one another, and each is bound by the processor. The requests that clients have gathered meanwhile then overload the cluster for a second or two.
