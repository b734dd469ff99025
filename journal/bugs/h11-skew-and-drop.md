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

**Hosts do add waits, in some draws.** The 0.0% above held for those 24 pauses only. A beat runs as one bundle on a quiet partition, and if that is the one that pauses, it holds trades that do not name it.
In a trace, three trades among players of partitions 0, 6, 9 and 10 were answered one hop after partition 3 woke, and the two busiest players waited for them. Hosting then left 24% of the trades unserved, and up to 31% in other draws.
With partition 3 paused, the story's second pause showed such waits in 4 draws of 8. With partitions 0 and 1, as the story first had it, 1 draw of 8 did (5.7%, not traced).
A wrong guess was that a host had answered a trade and not yet returned its rows: there was no such trade. Not fixed.

**Tests.** `skew.rs`. Its second story runs format 17, where the held trades are still ordered.

**Cost.** One kind of message. During an outage, a crossing may go through admission and wait for a beat once more.

## The drop

**Cause.** A claim that is ordered holds the drop's key until its buyer's rows come, and each later claim's copy depends on whether it could pay. At 10,000 claims a second, an epoch of 5 ms has a buyer from a given one
of twelve partitions 99 times in 100. So such a claim is in the log before the pause can be noticed.

| Way | Result |
|---|---|
| A logged decision voids a claim that waits for a silent partition | Not built. Any one replica of the host may have got the loan and answered, so all three must first promise durably not to run the claim, and a replica on an old disk would still run it. A claim that was answered *saved* cannot be voided at all |
| A claim gets its place only once its buyer's rows are locked and in the log | Not built. Each claim would pass through the log twice, and locks would span positions, which brings back deadlocks |
| The application makes two steps: it pays at the buyer's home, and then takes a copy and only deposits into the buyer | It works in the simulator, and [the guide](../../docs/modelling.md) describes it. It is a way round, and no fix |
| The rows leave their home before the claim is ordered, without locks, and the log shows afterwards that they were still right | Built |

**Fix.** From format 18, a gateway holds a claim until one replica of each lender has *previewed* its rows to its dispatcher. If the partition falls silent, the dispatcher reads the slices since each preview, which declare
every write. Where only earlier loans to the same host have written a key, it sends the host a *proxy loan*, and the host adds its own returns. That is the loan that the home makes when it is back, so no outcome changes and nothing is logged.
`model/message/preview.rs` has the steps.

On real processes, the drop served 0% of its claims in the pause's last second before, and 90 to 95% after, where 92% name no paused partition. The script was clear in five runs of six.
With links of 7 ms and 15,000 claims a second, the drop went on through 11 of 14 pauses of a buyers' partition.

Two stories failed on the way, and the system was changed for each:

- When the leader of the drop's lane paused, the p99 was 36 ms against a limit of 32. A second round of previews in each tick made it 34. A gateway's first claims now go without, since they come from callers who have waited elsewhere: 29.
- With the longest epochs, a further tick made requests miss their timeouts. There are no previews if an epoch is over a third of the time for which they are kept, which is 300 ms by default.

Two stories of `contention.rs` bound a healthy claim's wait by counting its hops, and now count the preview's four.

**Tests.** In `crates/sim/tests/drops.rs`, `a_drop_serves_other_buyers_beside_a_paused_partition` and `drawn_drops_serve_all_other_buyers…` fail without proxy loans. `drawn_drops_get_no_proxy_loan_that_differs…` writes to the buyers' rows just before
each outage, and the world compares all results and hashes with the serial run's. It fails if the dispatcher overlooks any one of these: local transactions, hosted ones, prefixes, deposits, repeated ids, earlier loans.
Both drawn stories pass on seeds 0 to 43, in which hosts took proxy loans about 10,000 times. Seeds 0 to 399 of the ordinary sweep made 88. No test aims a move, a quiet spell or a damaged replica at a preview.

### Cost

On an idle machine of 32 cores, with 12 partitions and 4 lanes, in three runs of 6 s. The host was busy in the first. This build had only one round of previews in a tick.

| | Before | After |
|---|---|---|
| 60,000 claims/s with bots beside 24,000 trades/s, none refused: the claims' median | 18.8, 11.5, 10.6 ms | 17.2, 15.3, 15.3 ms |
| their p99 | 47, 19.2, 14.5 ms | 26.2, 19.2, 19.9 ms |
| the trades' p99 | 40, 17.0, 12.6 ms | 18.8, 12.5, 13.0 ms |
| claims a second that commit of 500,000 | 149,000, 173,000, 199,000 | 143,000, 199,000, 193,000 |

On slow links a claim waits two more round trips. So does any transaction that borrows rows for one very busy tag. There are three more kinds of message. A sequencer keeps up to 4 MiB of previews, which no budget counts.

### Buyers who had just traded with the stopped partition

**Cause.** Such a buyer's wallet is locked on a healthy partition, and is reported as stuck only after about 0.1 s. A claim that was ordered meanwhile waited for it, and held the drop.

**Fix.** A replica previews a key only once the task that last asked to write it has finished, unless that is a loan to the drop's own host, or came after the request for the preview. So the claim stays at its gateway until the wallet is free or reported.

**Test.** `a_drop_passes_a_buyer_who_has_just_traded_with_a_paused_partition`, which fails without it.

In the simulator, 3,000 players made 1,000 trades and 3,000 claims a second, which is far denser than the script's market. Each cell is one run of 32 pauses.

| Pauses that stopped the drop | Before | After |
|---|---|---|
| links of 0.2 ms | 7 | 3 |
| links of 4 ms | 21 | 16 |

On real processes, with four cores of a very busy machine where the script asks for six, the drop stopped in 4 runs of 6 before, and in 3 of 10 after. Those stalls were not traced.

**Cost.** The claims of one round that have buyers on that partition wait together: for the rest of a trade, or in an outage for up to 300 ms.

**Trailing replicas undid this.** While the active replica held its preview back, the gateway asked the other two. They were 60 to 90 ms behind, had not admitted the trade, and answered. So the claim was ordered behind the trade.
The story still passed with its one seed, and failed with 4 of seeds 1 to 9. In traces, three of those had this cause. The fourth was a random buyer who traded with the paused partition while claiming, which remains.

A request for previews now names the gateway's newest epoch, and a replica answers once it has admitted that. The leader's replica may be two epochs short, so that a calm drop waits no longer.
At first any active replica might, and with the same load the drop went on in 59 of seeds 0 to 59, all but that fourth. But one that a hedge had just made active could still miss the trade.
The story now tries several seeds, with ten such buyers in each, and its other buyers stop trading before the pause. Without the wait it fails with each of seeds 0 to 5.
A wrong guess was that the paused partition's active replica had left a preview or a loan unsent.

### What remains

- **A buyer who trades and claims within a few hops of each other can still stop the drop.** If the trade is ordered between the claim's preview and the claim, only the stopped partition can work out the wallet.
  `known_issue_h11_a_drop_passes_a_paused_buyer_who_trades_and_claims_at_once` shows it, and `known_issue_h11_a_drop_passes_a_buyer_who_claims_while…` does for a healthy partition's buyer. That is the likely cause of the stalls in the table, which were not traced.
- So can a claim without a preview: one with a prefix, over 16 keys or a row of over 1 KiB, one from a drop's first moment, or any while slots move. A repeat that closely follows its first copy gets no proxy loan either.
- The previews are in the memory of the partition's lane, so they do not help if that whole lane stops.

**An independent test of previews,** by a model, killed two replicas of a partition and the sequencer of the third one's zone. No preview reached it, so each claim waited 300 ms (`previews_miss_the_last_replica.py`).
A claim no longer waits for a partition that has missed a round without being down, until that answers again.
