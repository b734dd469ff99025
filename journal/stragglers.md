# Stragglers

On one 32-core machine with 16 partitions and 2 lanes at 32,000 trades/s, single runs. The figures for each fault are
in [the performance report](../docs/performance.md). The losing designs are in commit `44dbcd2`.

## The epoch log against waiting for every lane

The rival has no epoch log. Each lane's leader closes every epoch in its own log, as in Calvin.

| | Wait for every lane | Epoch log |
|---|---|---|
| healthy, one machine: median | 6.9 ms | 7.1 ms |
| healthy, separate machines: median, p99 | 18.6, 30 ms | 19.5, 41 ms (33 in an earlier run) |
| a lane's leader paused for 2 s: that second's p99 | 36 ms | 12 ms |
| a lane's majority paused for 2 s: worst second's p99 | 2,114 ms | 13 ms |

We expected the second commit to cost 3 ms or more on a real network. It cost 1, because parts travel meanwhile and
epochs are cut on demand. In mid-drop, a paused lane leader costs more: 38 to 50 ms at p99.

## Throttling

All three replicas of one partition are paused for 2 s. The share is of the trades due in those 2 s that do not name it,
and then fail or take over 100 ms. It includes those delayed just after, by the backlog.

| | Without throttling | With |
|---|---|---|
| even load | not run | 0.01% |
| Zipf 0.9 | 55% | 26% |
| Zipf 0.99 | 86% | 50% |

The model promised 2% and 24%. It has 200 partitions, where ours is one of 16, and knows of stuck keys at once, where we
take 50 ms. In that time a few hot players on healthy partitions trade with the paused one, and they stay locked. How many
is luck: an earlier run at Zipf 0.9 refused a fifth as many trades. Throttling turns waits into refusals, so a caller that
would rather wait 2 s must try again.

## Timeouts

The first follower in rank waits 40 ms ([now 20 in a calm group](early-takeover.md)), each later one a third more, and repeated elections double it. The lane
leader that could send but not hear was the worst case: followers still get heartbeats, so it must notice for itself and
resign, and its callers hear nothing meanwhile.

A fixed timeout also deposed leaders that were only busy. On separate machines at 230,000 trades/s a lane's leader took 35 to
70 ms over a turn, lost its place, and every gateway sent all that it had in flight again; so did the next election, until
one epoch held 27 MB, most of it copies. Followers that fell behind asked for 4 MB of parts every 12 ms. Four changes, of
which we measured the first apart:

| One lane of four-core machines, 4 partitions | Offered | Committed | Elections in the run |
|---|---|---|---|
| before | 200,000 | 149,000 | at least 4 |
| a turn takes at most 1,024 new requests | 200,000; 340,000 | all; 202,000 | none; 12 |
| and a timeout is at least 2.5 times the leader's longest recent silence; a batch is sent a second time on an election, but again only once it is known to be lost; a large reply is not repeated for 100 ms | 340,000; 500,000 | 303,000; 306,000 | none; none |

Overload has [its own file](overload.md).

## Coming back

A sequencer that woke from a long pause stalled everyone: for 200 ms on an idle machine, and for seconds, with refused trades, on a starved one. For
a long time we took that for the price of catching up flat out, and mended only the wording of the refusals. Then we sampled every sequencer's thread
at the moment of waking. It was the *leader* that was saturated, reading its log. The sleeper answers each heartbeat that it slept through, some 2,500 in
25 s, and for every answer Raft sent it the same entries again.

| A lane's leader is paused for 25 s, under 20,000 trades/s | Worst second's p99 in each run, ms |
|---|---|
| before | 137, 95, 171 |
| one answer counts for each heartbeat sent | 57, 91, 163 |
| and at most 16 MB in flight, not 256 | 47, 77 |
| **and at most 4 MB** | 40, 57, 56, 42 |

The pause itself costs about 40. We feared that the small window would starve a follower with a slow disk. With 200 ms fsyncs and the other follower killed,
all three sizes refused about as many trades (97,000 to 120,000 in 8 s), because admission's windows are the limit there. The window counts messages,
so entries over 32 KB make it larger.

With eight clusters and 48 busy loops on 8 cores, trades failed in 4 of 16 runs before, and in none of 16 after. With twelve clusters, one run of each build still lost thousands.

A reader then looked for the same pattern elsewhere, and found it. If the epoch leader changed during the pause, and the sleeper read the new one's connection first,
it asked for the missing epochs once for each old announcement: 693 times, and 49 MB in one turn. The simulator could not have found that, because it gave a node its messages
in order of arrival. It now sometimes gives them sender by sender. **Whatever answers a message must expect thousands of stale ones at once.** Stale reconnaissance queries are still passed on and run, at most 1,024 of them.

## Two lanes cut from each other

A lane that lacks another's parts can feed nobody, but its replicas took 2 s to notice. By then what named them had filled every window, and trades on other partitions were refused too.
The lane now says so itself after 150 ms. On separate machines, 91 to 98% of the trades on a healthy partition then committed. In a flood of 24,000 a second on each partition only 3 to 6% did,
probably because more tags get stuck than the 256 that a replica names.
