# One protocol in each program

**Problem.** A new build had to store, send and behave exactly as the old one until `upgrade finalise`. So every mechanism that was replaced stayed beside its successor. Format 18 cost 36 comparisons with its number,
three whole files and 38 scripts that used an old program. And a program that spoke 18 and 19 could not have opened the folders of 0.2.0.

**Choice.** The packages include the previous program, and `lockstep node` runs it. `finalise` is a change of [era](eras.md) to as many lanes, after which each node restarts as the new program.
The alternatives below were argued, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| How is an upgrade told from a change of lanes? | The number of lanes stays the same, which no resize asks for. No type of format 18 changes | The new format in the closing configuration: the old cores would have had to run an epoch of a format that they lack |
| Who reads the old checkpoint? | The old program takes the loans and the sent log out of its summary. The new one converts the rest, in one commit | A lazy reader in the executor: it saves two commits, but keeps tasks and loans frozen for good |
| A replica that missed the pause? | Its store is marked as a mixture, so it keeps its rows and fetches those that differ | Converting its tasks: they need loans that nobody keeps |
| A node that was away? | Upgraded peers answer its hello with a farewell, which repeats the era as the old program encoded it. It then takes the same path as all others | A farewell without the era: the new program would need a state in which it has no era, and a second restart |
| Whose farewell counts? | Only one from the same founding and site, on a connection that the old node dialled | Any caller's: a rehearsal on a copy could then upgrade a node of the original, for good |
| An empty folder? | The new program asks its peers, with a hello that the old ones accept, and goes back if they answer | Trying the old program first: it would slow every new cluster, and may not read a newer cluster file |
| The founding's number? | The converted charter states it | Its hash, as before: `Genesis` and `Config` could then never change |
| Commands that know private encodings? | They become the previous program too | Keeping both encodings in each command |

**The danger that shaped it.** A mixture is no copy of the partition. If the replicas that reported the pause as stored could fail the test for a settled store, all three would become mixtures.
A checkpoint that has completed the pause's first epoch could in principle hold a sum of deposits that was carried into a later one. So a replica now notes the pause only at a moment when it has completed all that it has admitted.
For the same reason, a summary that does not decode stops the node and changes nothing. Only one that has tasks becomes a mixture.

**Sequencers announce the era.** Replicas used to learn of it from a sequencer that had restarted. With two programs to start, that would have put the restarts in a row. Now a sequencer tells all its connections first.
Replicas are restarting before the sequencers are, by 0.06 s with 2 partitions.

## The pause

A cluster of `fcd08019` was started again with the new program, and finalised under `lockstep bench --players 50000`. The figure is the longest wait of any trade. No trade failed, and the books balanced.

All nodes and the benchmark shared **four cores of a busy machine**, whose load was 66 to 134, and the folders were in memory. So the restarts of 48 processes queued for the cores, and no sync cost anything.

| Partitions, lanes | Trades/s | Longest wait | The command took |
|---|---|---|---|
| 2, 1 | 4,000 | 0.43 s | 0.6 s |
| 12, 4 | 1,000 | 1.07 s | 1.7 s |
| 12, 4 | 4,000 | 1.97 s and 1.56 s | 2.7 s and 2.5 s |

The last row misses the target of 1.5 s. With 2 partitions, the close came within 0.14 s of the command, the restarts took 0.17 s, and the election 0.05 s more.
The conversion adds about a dozen syncs to a replica's restart. As with a change of lanes, a replica also loads the records of its dated ids, and here it had only ten seconds' worth.

## On separate machines

`fcd08019` was restarted zone by zone with `f64f91cd` and 0.2.1 (`886f6d45`), and finalised under Kestrel's load, by [`tools/fleet`](../tools/fleet). One run each, with real syncs, on machines that lost 1.5 of their 8 cores to other tenants on average.
Both final checks passed. **Both miss the target** of 1.5 s with no failed trade.

| Partitions, lanes, servers | Trades/s | Commits in the seconds around it, in thousands | Longest wait | Failed |
|---|---|---|---|---|
| 12, 4, 12 | 24,000 | 23, 11, 0, 61, 25 | 2.6 s | none |
| 200, 10, 30 | 400,000 | 389, 238, 0, 0, 0, 124, 294, 488, 548 | | 1,190,318: 1,064,917 as `client_full`, 113,973 unknown as `disconnected`, 11,428 others |

With 200 partitions, by the nodes' logs, and counted from the last commits:

| Seconds | Half of the nodes | 90% | The last |
|---|---|---|---|
| a replica hears that the era has closed (90 were sampled) | 1.1 | 1.2 | 1.2 |
| a sequencer restarts | 1.5 | 1.9 | 2.3 |
| it serves clients | 1.6 | 2.4 | 2.8 |
| a replica has restored its checkpoint | 1.6 | 2.1 | 2.8 |

The epoch log had a leader at 1.9 s, and another at 4.1 s. Commits began again at about 4 s.

- The first 1.1 s, in which replicas store everything, is the previous program's. A checkpoint just before the pause would shorten it, and the command could ask for that.
- The slowest machines need 1.2 s more than the median, for 21 restarts each.
- What took the time between the last restart and the first commits was not traced. The first leader of the epoch log did not last.
- A client's queue holds less than the pause's trades, so even a pause of 1.5 s may fail some at this rate.

## Tests

`released.rs` upgrades the golden folders of formats 17 and 18. `upgrading.rs` has the nodes that were away, and empty folders. Half of the simulator's changes of lanes leave the stores as an upgrade does.
`tests/migration/test_finalise.py` kills the command, the epoch leader, a zone or every node, or pauses a zone, at each of four steps, for both releases.

**Wrong guesses.** That only commands which decode the configuration had to run the previous program. An independent test, by a model, found that `export` asks for receipts, which an old replica refuses.
`resize --dir` and `join` each decoded something before they had asked for the format.
The door of `lockstep up` led to a replica while all sequencers restarted, and that refused HTTP calls for good in five runs of six. A change of lanes had the same flaw. The door now waits a second for a sequencer.
