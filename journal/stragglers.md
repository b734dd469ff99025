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

## Parking

All three replicas of one partition are paused for 2 s. The share is of the trades due in those 2 s that do not name it,
and then fail or take over 100 ms. It includes those delayed just after, by the backlog.

| | Without parking | With |
|---|---|---|
| even load | not run | 0.01% |
| Zipf 0.9 | 55% | 26% |
| Zipf 0.99 | 86% | 50% |

The model promised 2% and 24%. It has 200 partitions, where ours is one of 16, and knows of stuck keys at once, where we
take 50 ms. In that time a few hot players on healthy partitions trade with the paused one, and they stay locked. How many
is luck: an earlier run at Zipf 0.9 refused a fifth as many trades. Parking turns waits into refusals, so a caller that
would rather wait 2 s must try again.

## Timeouts

The first follower in rank waits 40 ms, each later one a third more, and repeated elections double it. The lane
leader that could send but not hear was the worst case: followers still get heartbeats, so it must notice for itself and
resign, and its callers hear nothing meanwhile.

## Overload

A burst of 2 s at four to five times capacity. With one partition and cores to spare (capacity about 155,000 trades/s),
141,000 and 147,000 committed in the two seconds, and p99 was 14 ms in the second after next. With sequencers and replicas
confined to the same 4 cores (capacity 100,000), reading and refusing took the replicas' processor:

| | Commits a second, over the burst and the second after | Back to normal after |
|---|---|---|
| up to 16,384 parked for 400 ms | 95,000, but with a median wait of 1.2 s | 2 s |
| a queue that stands for 400 ms shrinks to a sixteenth (kept) | 58,000 | 3 s |

The first keeps its commits by leaving requests unread in the client, which is not a prompt refusal. Neither meets both
aims where roles share cores. We did not time the refusals themselves.
