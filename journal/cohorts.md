# Calls that discover their keys, under contention

Two different collapses looked like one. The design is in [`gateway/cohorts`](../crates/sequencer/src/gateway/cohorts/mod.rs).

## Buyers who race for listings: queries fed on delay

**How it showed.** 5,000 buys a second on 40 listings took ordinary trades' p99 from 38 to 186 ms, on a Xeon of 32 cores. We guessed that stale calls ran again and again.
They did not: a buy had about one stale run. But 70% of all messages carried reconnaissance queries.

**The loop.** A procedure got queries once half of its calls ended with found keys. A listing stays open until its winner has run twice, and every buyer who comes meanwhile finds keys, loser or not.
So delay made more than half do so. Each buy then got a query, of 9 messages and three runs a hop, and that added to the delay. A call that went stale twice got one too.

**The fix** is two conditions. Only a call that *commits* with found keys counts in favour of queries, and only a second stale run that *gets further* leads to one.

| Four busy cores, 4 partitions, 4,000 trades and 5,000 buys a second | Trades: median; p99 | Buys refused | Hops of queries |
|---|---|---|---|
| no buys | 15; 23 | | |
| before, two runs | 145; 341, and 97; 220 | 54%, 19% | 58,000 in the second |
| that fix alone | 21; 35 | 0 | 529 |

On an idle EPYC of 32 cores the old program never entered the loop, so those runs show only that nothing got worse. They are the p99s of trades at 16,000 a second, with 8 partitions, 3 lanes and links of 1 ms.

| | Before | After |
|---|---|---|
| no buys | 21.3, 21.9, 21.1 | 21.1, 21.2, 21.4 |
| 5,000 buys on 40 listings | 21.2, 26.0, 21.1 | 23.2, 31.2, 22.5 |
| 10,000 buys on 200, 80% by bots | 28.3, 27.1, 22.8 | 23.1, 43.7, 22.8 |

No buy was refused. In the second run after the change, the machine's cores waited 77 s for their host, against 2 to 12 s in the others.

## An order book: one commit a trip

An order takes the book's next serial number and its best offers, and both decide its keys. So each commit makes all other orders stale. Offered 1,000 a second, that EPYC committed 13 to 31.

**The roofline** of any design that checks keys in the order is one group for each round trip of a query and of the log. With links of 1 ms those take about 35 ms, so groups of 128 give 3,600 a second.

| Design | |
|---|---|
| One call at a time | 30 to 100 a second. It remains as the case of a cohort whose query fails |
| A stale run leaves its writes in a shadow, for the stale runs behind it | Not built. The reruns must keep their order, with no new call between them, which is the hard part anyway |
| Each call of a bundle may use the keys that any has locked | Not built. A key made from a serial number still depends on the order |
| Gateways form groups, and race | Not built. One group wins each round, and a large one, whose query is slower, never does |
| Gateways forward their calls to one owner | Not built. The wait would not grow with the number of gateways, but each request would have two keepers |
| **Gateways form groups, and take turns by a lease** | Built. The lease affects no outcome, so it needs no durability |

**What the first design missed**

- A buyer of the cheapest lot aborts while that lot is unread, and deletes nothing. All calls of a query then ask for the same lot. So a run that lacks rows is taken to consume the first row of its page.
- The first replica to answer may not have run the last cohort. The lease therefore carries an epoch, for which the replica waits.
- A member that passes its allowance undoes all behind it: 84 raises came with 2,282 stale runs. Members now get four times what their query needed.
- Real clients hedge, and the stories did not. A gateway whose calls all wait for the lease is silent, so its client sends them to another. The forecast then counted a repeat's writes, and gateways
  that had seen no conflict sent theirs alone. On the EPYC, 1,000 offered gave 750 to 860 commits a second, with a p99 of 0.9 to 1.7 s. The query now looks for each call's record, and a gateway announces a contended tag.

With that, four busy cores (4 partitions, 3 lanes, links of 1 ms) committed 997, 961, 954 and 970 of 1,000 a second, at medians of 90 to 120 ms. Two of those runs refused 2 to 3%. Before it and the larger allowances, they committed 694 and 773.

These are single runs of 4 s with the Go client, on 4 partitions and 2 lanes without delay. The load generator shared the four cores, and took 1.3 of them at 10,000 a second.

| Orders offered a second | 1,000 | 2,000 | 3,000 | 4,000 | 10,000 | 20,000 |
|---|---|---|---|---|---|---|
| committed | 1,004 | 1,997 | 2,796 | 3,833 | 2,527 | 2,725 |
| median; p99, ms | 31; 70 | 29; 74 | 33; 436 | 48; 253 | 676; 1,268 | 602; 1,315 |

"Buy the cheapest" committed 498 of 500. In the simulator, where clients cost nothing, 4,000 offered give 3,800 commits a second and 20,000 give 5,100. The final design has not run on an idle machine.

**What is left**

- A call waits for each gateway that has a cohort. With 30 of them, that is a second.
- A call that rolls joins no cohort, since its wait must not depend on its roll (V27). A call whose guesses had to be dropped joins none either. Both still race, up to 24 times.
- A call that declares no key of its tag needs one hop of its own to find its queue, even if it is then refused.
- Another token's requests that declare their keys are not held, and can undo a cohort.

## Skew on slow machines: not solved

[Slow beats](slow-beats.md) has since eased this. `examples/fleet --partitions 40 --lanes 4 --rate 150000 --zipf 0.99 --settle 1 --slowdown S` shows it. At 1.5 the median trade takes 40 ms, at 2.5 it takes 150, and at 3.5 it takes 920, where even traffic takes 51.

By the rig's prices, the busiest wallet is then used for more than a second each second: its home runs its local trades, the beat's host runs the bundle, and it travels between them. Each processor is idle
while the other works, so no gate sees a wait, and the excess queues for locks inside the log. That backlog makes more work. At 3.5, gateways resent 44,000 copies, clients hedged 121,000 times, and replicas asked for 435,000 row sets.

| One run each, at 3 and for 2 s | Median; p99 |
|---|---|
| as it is | 352; 1,137 |
| gates count the time to run the queued tasks beyond 50 ms; beyond 25 | 349; 1,061, and 342; 1,055 |
| the longest queues are throttled at a backlog of 200 ms, not 1 s | 323; 1,369, with 187,000 refusals |
| a beat is waited for five times as long, while no partition is down | 242; 1,046 |

None was kept. The last would make a dead gateway's beat hold all crossings for a second, unless the lane's leader learnt of a beat's end from the replicas.
Halving a flood's line was tried for the drop, and changed nothing that three runs could show. Offered 600,000 claims a second, eight cores of the EPYC sold 123,000 to 136,000 before and 124,000 to 138,000 after, and refused the rest within 70 ms.
