# Hot keys

Epochs are no longer stretched: [contended sets](contention.md) replaced that.

Unless it says otherwise: 16 partitions and 2 lanes on separate machines (48 one-core replicas, six four-core
sequencers, a round trip of 2 to 3 ms), 32,000 trades/s, single runs of 10 s. The machines' speed varied a good
deal between runs. The losing designs are in commit `44dbcd2`, chosen by `LOCKSTEP_VARIANT`.

## Bundles against one exchange for each transaction

| | Each its own loans | Bundles |
|---|---|---|
| 60,000 claims/s, every buyer different | p99 104 ms | p99 64 ms |
| the same, 30% from 100 bots | 5,400 commits/s | 40,300 commits/s |
| Zipf 0.99, 95% cross-partition | 35% refused, median 404 ms | none refused, p99 42 ms |

Bundles win wherever a key comes back. But 40,300 is not 60,000.

## Bots: the wrong cure, and then the right one

A bot's wallet is lent in every epoch, and cannot be lent again until it is back: three hops out, the host's whole
run, three hops home. With the host busy a share *u* of the time, an epoch must last the network's 9 ms divided by
1 − *u*. At 60% that is 22 ms.

| | Claims committed a second | Other trades, p99 |
|---|---|---|
| epochs of 5 ms | 34,600 | 69 ms |
| epochs stretch to the loans' round trip, by up to 10 ms | 40,300 | 103 ms |
| and **renewals** | 54,000 in the first run; all 60,000 in three of five later ones | 45 to 120 ms |

We expected stretching to be enough, and it was not: a longer epoch has a longer run, which lengthens the trip.

The design study suggested letting a key stay with its host. As a change to the plan that needs memory across epochs,
which a restarted sequencer lacks. But the home already knows when one loan queues right behind another to the same
host, and can say so at once: "that key is whatever you leave it as". The real loan still follows, so a renewal is only
a hint, and recovery did not change at all. Stretching stays, for keys that something at home wants in between.

What is left is the host's core. A claim costs it about 10 µs, a quarter of that in the procedure, and the machine's
network takes more. At 60,000 a second it was 67 to 77% busy, and when it falls behind, up to 1.2% of claims are refused.
The same goes for a fee wallet in 60,000 trades/s: p99 34, 86, 311 and 314 ms in four runs. On one machine, with a whole
core to itself, the host tops out at about 110,000 claims/s.

## Loans sent direct against through the sequencers

| | Direct, to all three replicas | Through the sequencers |
|---|---|---|
| 95% cross-partition: median, p99 | 25, 54 ms | 29, 47 ms |
| replicas' CPU-seconds for it | 68 | 57 |
| drop with bots, before renewals | 28,500 commits/s, and other trades refused | 40,300 |

Direct saves two hops each way, and loses them again in the tail, already with 16 partitions: the hot host must talk to
45 replicas and read every loan three times. With 200 it would be 597.

## Contended reconnaissance

5,000 buys a second on four listings, which open or close 100 times a second.

| After a stale run | `buy` median | p99 |
|---|---|---|
| it names the first key it lacked, and a reconnaissance query goes out again | 46 ms | 148 ms |
| **it runs on, names them all, and is resubmitted at once** | 37 ms | 88 ms |

No buy ended as `stale`. On one machine p99 is 21.5 ms.

## A flood

Each key has a window of 4,096 unanswered requests across the cluster, and a bounded place to throttle more. A fixed window
needs no feedback, and lets the host run flat out with at most 40 ms of queue. With 550,000 claims/s on one machine, only
claims were refused in every run. The other trades suffered all the same:

| | Other trades, median | p99 |
|---|---|---|
| one list of throttled requests, all looked at for each batch (600,000/s, under a profiler) | 36 ms | 76 ms |
| a queue for each throttle reason, and refusal on arrival | 17 ms | 48 to 50 ms |
| and the client refuses locally, sending a fifth more than is served (`495f6be`) | 30 ms | 69 ms |

We expected the client's throttle to win, since a sequencer must read a request to refuse it. It did save a third of the
sequencers' CPU. But its share swung from one second to the next, commits fell from 110,000 to 80,000 a second, and a burst
was no better, so it is gone. The target of 25 ms is **missed**. Trades share the sequencers' one thread with 275,000 claims
a second each; refusing on the API's threads, before a request is sealed, is the next thing to try.

A later profile of the flood showed both lanes' leaders and the hot replicas fully busy, and flat: planning 19%, sending 22%, and the
flood itself a quarter. So refusing earlier would not be enough either, and we did not build it.

## What a queue of throttled requests is for

The same queue must carry a drop over a failover, and must not make a flood wait for nothing. Both times we had taken one for the other.

| Rule | What went wrong |
|---|---|
| a queue that has not emptied for 400 ms shrinks | On separate machines the hot replica has little slack, so a failover's backlog takes longer than that to work off. Six pauses and kills in mid-drop got 0.3% of claims refused |
| **and only once it has cost someone a refusal** | none of 4.5M refused, though the worst second's p99 is 199 ms |
| a queue for each throttle reason | In a flood, claims also waited under the throttle reasons that trades meet, and took their room: 9 trades were refused |
| **and a flood's requests queue apart under each** | no trade refused, in two runs |

A flood is recognised by the eight throttle reasons that a sequencer remembers for `lockstep status`, so more floods than that at once share queues with trades.
