# The fleet

The router's pauses, which this entry tunes, have since been replaced by [a new message path](message-path.md).

200 partitions, 10 lanes, 40M players and 400,000 trades/s, of which 15% cross. We could not get 638 machines, so the 630
processes ran on 60 with eight cores each, beside 8 generators. [The runs](figures/fleet.csv) are single ones.

## What one machine had hidden

On one machine, CPU per trade was flat up to 320 partitions, and we took that for scaling. But there a message costs a few
microseconds. Here the first run had a median of 72 ms and a p99 of 149, and a drop got 34,000 claims a second of 60,000.

The replicas were 4% busy, and the sequencers' own threads 35 to 60%, nearly half of that in the kernel. A sequencer sent 25,000
messages a second, because the router writes to all 29 others and to its 20 replicas as often as it may. The machines' network
runs in software on their own cores, and the hosts were short of cores too: some sequencers had up to four of their eight stolen.

We changed the router's pause every 10 s within one run, with a drop on top.

| Pause between flushes | Two sequencers a machine: trades' median | One a machine: trades' median, p99 | Claims committed a second |
|---|---|---|---|
| 1.25 ms, as it was | 83 ms, in another run | 80, 120 or more | 36,000 to 52,000 |
| 2.5 ms | 100 | 76, 115 or more | 45,000 to 57,000 |
| 3.75 ms | 78 | 51, 84 to 147 | all |
| 5 or 5.5 ms | 66 | 42 to 54, 68 to 159 | all |
| 7.5 ms | 73 | | |

Waiting longer is faster. The pause was 25 µs for each peer, which keeps one sequencer's messages constant while the cluster's
grow. It is now at least 2 µs times the square of the peers: 5 ms here, and hardly more than before for 16 partitions. That rule
fits two sizes, and no more can be said for it.

| On paper, and not built | |
|---|---|
| row sets only to the receiver's dispatcher in the same zone | a third of the messages, but one slow replica then holds up its whole zone, and after a random copy of everything is lost, many pairs have no path but asking, at 40 ms |
| row sets through one relay in each zone | 3 peers and not 29, for one more hop. This is what we would build next |

That left a p99 of 75 ms, and 89 and 111 with the drop, against a target of 50. It did not rise at 800,000 trades/s, so it is the cost of
messages and not of trades. At 1.2M offered, 1.07M committed, and at 1.6M, 1.12M: the median passed 110 ms, and
[the shared window](overload.md), which allowed for 60 ms, refused the rest. A key's window was 512 for each of ten sequencers, which at
60,000 a second is 85 ms, and 0.6% of claims were refused, nearly all after a leader's fault.

## Three sizes

To compare sizes on machines whose speed varies twofold, we took one set of 96 and split it into eight clusters of 3 partitions, four of 6,
two of 12 or one of 24. Each replica had one core. At first capacity fell by half: offered 70,000 trades a second, a partition committed
63,900, 51,400, 44,600 and about 33,000.

We had blamed the sequencers' processors. But the replicas were half idle while a third of the work was refused: a request's way
took longer than the 60 ms that the window allowed for. Single runs with 24 partitions:

| | Commits a second and partition |
|---|---|
| as it was, offered 80,000 | 37,900 |
| a fixed allowance of 250 ms | 44,000 |
| and epochs of 20 ms, with a longer pause in the router | 50,700 |
| 200 ms, the relevance filter, and clients spread over followers | 55,200 |
| and the longer epochs and pause, with or without spreading | 57,000. Spreading was dropped |
| **[an allowance that follows the time to order](overload.md#how-long-is-a-requests-way), and the relevance filter** | 63,200 of 66,000 offered |

**The relevance filter.** With the window open, a follower spent a third of its core planning every cross-partition transaction of the cluster, which grows with
the square. A plan depends only on the transactions that a chain of shared tags links, so each lane now finds those components by hashing,
and plans the ones that name its partitions. Loans had been numbered in the order of planning, on which all lanes had to agree. They are now
numbered from their first user's place in the epoch. That changed what a log replays to, so the format version is 5. Under heavy skew all is one component,
and the relevance filter saves nothing.

[In three rounds](figures/scaling-separate-machines.csv) a partition then committed on average 72,100, 72,700, 61,900 and 58,200. From the smallest to the
largest that is 19% less, and from the best 20%: at the limit, with no slack. It may flatter us, since some small clusters committed all that
they were offered. It is also pulled the other way by one small cluster on a starved host, which made 27,500.

## The second visit

The fleet ran again on `6efc827`, with those changes and a key's window of at least 1,024, on fewer cores than before. The top rose from 1.12M to 1.72M
trades a second, and no claim was refused through the faults of single nodes. The wait hardly moved: p99 63 and 85 ms at 400,000. It is 58 with no cross-partition
trades, and 41 at a twentieth of the load. So most of it is the way through 30 sequencers on this network, and the relay above would win back only a part.
