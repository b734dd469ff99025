# Random streams, and what a seed costs

## The problem

Nearly all chance came from one generator. One more message shifted every later draw, so each change to the protocol gave every seed other faults and another load.
A failing seed could not be tried with its fix, and a story that passed by its draw failed for whoever came next.

## Options

| Option | |
|---|---|
| One generator each for faults, load and network | Not enough. A crash draws once for each waiting caller, and a request draws only if a sequencer is up. The protocol would still shift the later faults and requests |
| Dice named by the event's kind and time | No state, but two jobs of one microsecond would get the same delay, and so never pass each other |
| **A stream for each source, which deals dice of their own to each fault and request** | Chosen. Each link, and each node's turns, disk and starts, also has its own stream (`sim/src/streams.rs`) |

The load also depended on the protocol: until the module was deployed, a deploy replaced three requests in ten. It is now sent beside them.
What reacts to the nodes still follows them: retries, faults aimed at leaders, handovers, offers and moves, and whether a disk may be destroyed. A backup's target still has one generator for its outages and its delays.

**Test.** `a_seed_has_the_same_faults_and_requests_whatever_the_nodes_send` plays eight seeds with two sets of timers, and compares a digest of the times, kinds and keys of the requests, and the times, kinds and victims of the faults.

## Stories that the new draws broke

Of 500 stories, 16 failed in one of two redraws, besides three expected failures that named a seed. `SIM_REDRAW` now shows such a story in seconds.

| Story | Failed | Cause | Change |
|---|---|---|---|
| `a_trade_that_waits_for_a_long_lock…` | 9 draws of 13 | **The system.** A sequencer that had been cut off heard of a leader before it heard of the partitions. It refused 700 waiting requests as `partition_unavailable` | That wait starts afresh. The story is unchanged, and passed on 5 draws of 5 |
| four in `timers.rs`, four in `tenants.rs` | | They relied on the load to deploy the module, or not to | `demand_module` deploys it |
| `a_steady_tick…`, `followers_take_strides…`, `nobody_notices…` | 1 of 13 for the first | They count ticks or limit a failover in true time, on clocks up to a fifth fast or slow | Their clocks drift by a thousandth. The limits are the same |
| `time_ignores_clocks_that_are_ahead…` | | Once every machine distrusts its wall clock, the time follows their uptimes, and it gained 250 ms | The same |
| `the_logs_are_trimmed_while_two_lanes…` | 2 of 13 | An outcome overtook *saved* | Both count |
| `a_pause_holds_up_only…` | 1 of 12 before, too | Presumably it paused the host of a crowd, which runs trades that do not name it | It pauses a partition that hosts none. That did not help: [such a partition hosts the beats](bugs/h11-skew-and-drop.md) |
| `a_loan_that_found_no_room…` | 2 of 17 | The read ran twice, and both runs' replies were added up | The upper bound counts for each run. The lower one does not, since a second copy's loans find room: for each run it failed 5 draws of 6 |
| `a_record_that_expires…` | 2 of 13 | See below | A retention of 1.5 s for 7 s, and not 0.5 s for 3 s |

**Purges break renewals.** The first guess was that a record's expiry began a queue that fed itself. The trace showed the queue growing from the first millisecond, in every draw.
Receipts are purged forty times in a retention, and a loan with a chosen id is not renewed across a purge. With 0.5 s that cost a trip of 20 ms in every 13. The story passed only because it ended before the queue was long enough to refuse.
A real retention is hours, so the system is unchanged.

## The cost of a seed

`perf` on seeds 0 to 23:

| Share | What | Change |
|---|---|---|
| 20% | encoding the slot map, from its 16,384 entries, for each checkpoint and record | `Placement` keeps its runs |
| 9% | decoding it, mostly because the simulator asked for a sequencer's whole evidence in each turn | it asks for the stamp |
| 3% | comparing maps | by their runs |

Seeds 0 to 39, side by side on a busy machine, took 170 CPU-seconds before and 107 after: 2.5 s for each play.
What is left is flat: no function has over 3%, except for copying and zeroing memory. A seed is some 13 simulated seconds of up to 27 nodes. No check was removed.

## The edit loop

The stories take 3,400 CPU-seconds and the model checks 260, while a minute on 8 cores has 480. So `make quick` keeps the other unit tests and 24 seeds, and runs a story only by its name.
After an edit of one line in the executor it took 47 s on 8 cores, beside a sweep that used five of them. A change to a type of the model rebuilds everything, which takes about ten CPU-minutes.
