# Simulated costs, and a demand for service

## The problem

The simulator and the checker showed that no answer is wrong, and that the cluster comes back. Three things escaped them.

- In the simulator every turn took 5 µs, whatever it did. No node could fall behind by having too much to do, and nothing watched memory.
- Neither demanded much during a fault. The simulator demanded nothing until it had healed the world, and the checker was content with
  one write in 90 s.
- The worst known weakness had been seen only with real processes: 1,200 players who trade among themselves 40,000 times a second had 37% of
  their trades refused once 3 ms was added to each link.

## Costs

| Option | Verdict |
|---|---|
| Measure each turn's real processor time | A seed would no longer replay. |
| Have the cores report a cost | It puts the simulator's concern on the hot path. |
| Count work from outside, and price it by seed | Chosen. The driver sees messages, and the stand-ins for the sandbox and the store see fuel, rows and bytes. A replica only had to expose its counters. |

A core computes a turn when it begins, and the driver holds the effects back until it ends. That adds a state that could not occur
before: a node that crashes after deciding something and before saying so. It happens about 100 times in 400 seeds, and broke nothing.

Two stories depended on luck. Each needs a *saved* request admitted at once, and with the new timing a request of the background load
was ahead of it in the same window. They now keep that load away from their sequencers (`World::reserve`). Their assertions are the same.

## Memory

One bound on the sum would test nothing, because a seed shrinks some shares to hundreds of bytes and leaves others at a gigabyte. So each
part is held to its own share. Even so, **the seeds press few of these bounds**: a cache that never evicts survived 3,000 seeds, whose data is too small beside the
overshoot that is allowed. A story that writes twelve times the cache catches that bug. Seeds with more data, or an overshoot that follows each run's
largest request, would be the next step.

**The first bound on the log was 9/8 of its share, and 4 seeds of 2,000 passed it,** the worst with 179 KB against a share of 55 KB. In each,
the excess was copy-forwards. They are appended even to a full log, because trimming waits for them, and the previous one stays until the trim.
The first response was to widen the bound to three shares. A second reader rejected that: the shares would then have added up to 88/64 of the budget, so the test had
found a real breach of promise 8. The log now has a hard limit of one and a half shares, which the test asserts, and a copy-forward goes on only while the rest of it fits.
A longer sweep then failed seeds 5043 and 5722 on the deputy's copy, which had no bound of its own and was trimmed only when its sequencer heard of the truncation point. It was given the same limit, and evicted down to it. That was wrong: the copy was counted with
overheads and the ward's log without, so the deputy dropped needed entries in 9 seeds of 1,000, and the check could not fail. The deputy now evicts nothing. The ward says with its
entries how far it has trimmed, both count encoded bytes, and the simulator also checks that no entry after the truncation point is dropped. A deputy with a smaller budget than its
ward therefore passes its share, as a follower with a smaller budget than its leader does. Dropping entries would instead stall trimming for as long as the ward is down.
The limit has a price. If a dead partition has more than about a quarter of a share of slices waiting, the logs are not trimmed, and the cluster refuses requests once they are full.
The limits now add up to 62/64 of a sequencer's budget, which leaves little for copies in passing if all are reached at once. Keeping copy-forwards on disk only would remove both costs.

**Two seeds of 10,000 failed the bound on a replica's sent log** (5680 and 6474, on commit `4b02f3f`). That limit acted only through health reports, which come late. The replica now
[enforces it](sent-log.md), and the check is unchanged.

## Service

The simulator's thresholds were written down from the design before the first run, and have not been changed: after a takeover, every request
has an outcome in 400 ms. [The simulator's page](../crates/sim/README.md#service-while-a-minority-is-faulty) derives them. The fault is a phase of its own. Picking out the
healthy moments of a storm would have needed a model of how long each earlier fault lingers, and election timeouts alone back off for 22 s.
The planted bug "one sick replica makes its partition unavailable" leaves every answer right, and is caught by this demand alone: it failed 15 seeds of 300,
all for lack of service. Without it, 3,000 seeds passed, with 65,700 requests judged.

The checker cannot use a speed, since it must pass on two busy cores. It sends each healthy sequencer 20 writes, one after another, and demands 18
outcomes within the requests' own 5 s. One more election on a busy machine then costs a request or two, however long it takes.

**The checker found one stall.** On two cores, 5,557 of 5,560 such requests were served, in 56 faults. The three misses were
consecutive and failed the run (`--seed 3 --lanes 3 --partitions 4 --rounds 3`, with the minority faults only):

| Time, s | |
|---|---|
| 74.1 to about 77.3 | `seq-0-2` is not heard by its peers |
| 77.7 | one replica is paused, and `seq-0-2` is healthy |
| 78.9 to 80.2 | `seq-0-2` holds three writes of 64 keys for 400 ms each, and refuses them as over the token's share. It commits small requests all the while |

Such a write is in the *heavy* class. The likely cause is `Limiter::rest_after`: a flow rests in proportion to how long its last large request took, for up to 4 s, and
that time includes the outage. The times fit, but two attempts to reproduce it in the simulator failed, so the cause is not proved. The defect in the rest is real all the same,
and a unit test shows it. A rest now counts no more of a request's time than 50 ms of queueing, plus four times what its work should take.

## The crowd

The story has the real run's 1,200 players, 40,000 trades a second, 12 partitions and epochs of 10 ms, on 4 lanes, for three simulated seconds.

| Added to each link | Refused | Median | Open trades, early and at the end |
|---|---|---|---|
| nothing | none | 16 ms | 560, 560 |
| 3 ms | 23% | 254 ms | 2,973, 17,300 |

The first guess was that more contention would collapse sooner. It does not: with 60 players at 4,000 trades a second, one lane and links of 0.1 ms plus 3, nothing queued.
Presumably nearly all trades then join one bundle, whose host seldom changes. The number of lanes matters more. With 300 players at 15,000 trades a second, one lane
kept up, with a median of 42 ms, and two and three lanes fell behind, with 76 and 134 ms.

Those figures are from before the simulator's clients went through load shedding. With it, 22% are refused, the median is 155 ms, and the open trades level off
near 5,000. The story's demand that they double was then weakened to five times as many as on fast links, which nearly held after a tenth of the run. The story now sends single calls,
which no pipeline sheds, and demands the doubling again, and growth in each of the first four tenths. The open trades go from 2,753 to about 15,000, where the gateway's throttle queue is full.

A story of half the size had 22% refused, and nearly became the test, but five other seeds gave it 0 to 8%. At full size, eleven seeds of twelve give 18 to 29%.
The twelfth had a median of 168 ms and refused under 1%, so a change that replays seeds differently has a small chance of failing the story without having fixed
anything. The story shows the mechanism, and does not predict the real 37%.
