# H11. One paused partition stops a drop, and fails a part of a skewed market

**Found by** an independent test under stress, by a model. It is partly fixed. [An earlier entry](h11-two-stalls.md) covers 40 busy players.

**How it showed.** One partition of twelve was paused for 2 s. At Zipf 0.99 over 200,000 players, 18 to 30% of the trades that did not name it failed. A drop on another partition served nothing.

## The skewed market

`crates/sim/tests/skew.rs` plays that load, and works out from the log why each trade went unserved. These are the means of 24 pauses, two for each partition. They count the trades that do not name the partition,
and were sent 250 to 750 ms into the pause. A trade that waits for the pause to end counts as unserved, so the figures are higher than the script's.

| Unserved, because | Before | After |
|---|---|---|
| one of its players is in a waiting trade with the paused partition | 14.6% | 9.1% |
| a chain of waiting trades, in log order, leads from such a trade to one of its players | 33.4% | 11.6% |
| of anything else, such as bundles, hosts or whole tags | 0.0% | 0.0% |
| in all | 47.9% | 20.7% |

**Cause.** Bundles, which were the suspect, add nothing: given the log, every wait was forced. But the log held trades that it need not have. A skewed market's crossings go in beats, and a lane's leader holds
the next beat until the last has run, or for 215 ms. It then appended all that it held, about 150 ms after every sequencer knew of the outage. Those trades passed the wait on to nearly every busy player.

**Fix.** If a beat has not run in time and some partition is unavailable, the leader hands the held batches back to their gateways (`Order::HandedBack`, from format 18). Only that leader could have appended them,
so their copies are not live. The gateways admit the requests again, and hold back those that name the partition or a stuck key. On real processes, the script's three pauses failed 21 to 27% before, and six pauses 3 to 19% after.

**Tried, and not kept.** Counting a task as stuck as soon as it queues behind a stuck writer took 20.7% to 18.7%. That is too little for a rule that would also refuse more in an overload.

**What remains** follows from the trades that are ordered before the pause is noticed, and before their keys are reported as stuck. `paused_partition_under_zipf.py` allows 10%, and still fails.

**Tests.** `skew.rs`. Its second story runs format 17, where the held trades are still ordered.

**Cost.** One kind of message. During an outage, a crossing may go through admission and wait for a beat once more.

## The drop, which is not fixed

A claim that is ordered holds the drop's key until its buyer's rows come, and each later claim's copy depends on whether it could pay. At 10,000 claims a second, an epoch of 5 ms has a buyer from a given one
of twelve partitions 99 times in 100. So such a claim is in the log before the pause can be noticed, and no rule of admission helps. Three other ways were looked at.

| Way | Result |
|---|---|
| A logged decision voids a claim that waits for a silent partition | Not built. Any one replica of the host may have got the loan and answered, so all three must first promise durably not to run the claim, and a replica on an old disk would still run it. A claim that was answered *saved* cannot be voided at all |
| A claim gets its place only once its buyer's rows are locked and in the log | Not built. It would work, so the stall is not inherent. But each claim would pass through the log twice, and locks would span positions, which brings back deadlocks |
| The application makes those two steps: it pays at the buyer's home, and then takes a copy and only deposits into the buyer | The simulator ran the second step beside a paused partition, and every request committed. [The guide](../../docs/modelling.md) describes it. It is a way round, and no fix |

`paused_buyers_stop_drop.py` and `known_issue_h11_a_drop_serves_other_buyers_beside_a_paused_partition` show the stall.
