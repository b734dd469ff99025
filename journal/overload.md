# Overload

**Superseded.** [Gates](gates.md) have replaced the windows and the shedder.

The aim: in a burst of five times capacity for 2 s, refuse promptly, go on committing at 90% of capacity, and be normal 5 s
later. We first measured it on one partition, where it passed. On 16 partitions and 2 lanes it failed badly, and only then
did we time the refusals.

To offer five times their capacity, the servers get 4 cores, on which they commit 90,000 to 100,000 trades a second. The load
is 45,000 a second, and 450,000 in the burst.

| | Refused after: median, p99 | Commits a second in the burst | Normal again after |
|---|---|---|---|
| a fixed window of 32,768 for each sequencer (`1256690`, three runs) | 0.7 to 1.0 s, 2.6 to 4.4 s | 17,000 to 49,000 | over 10 s; 21 s in the one long run |
| the window follows the rate of answers, and the excess is refused undecoded (with the changes in [stragglers](stragglers.md#timeouts)) | 5.6 ms, 0.6 s | 78,000, then 96,000 | 1 s |

[The report](earlier-figures.md#overload) has the final runs.

## Why it kept itself overloaded

Clients hedge, so all six sequencers filled their windows: 200,000 requests, or two seconds of work. But a gateway sends a
request again after half a second without an execution result, a replica asks for a loan that is 40 ms late, and it changes its dispatcher
after 220 ms. Each of those is right for a failure and wrong for a queue. One run had 1.66M resubmissions, 9.6M requests for
loans and 39 elections, which were load enough to go on after the burst had ended.

No fixed window is right, since capacity differs a hundredfold between clusters and is not known. We could have taught each
timeout to tell load from failure. It is simpler to see that nothing inside waits that long: a sequencer admits a floor plus
what it has answered in the last 60 ms. By Little's law that bounds the wait at any capacity. The floor is twice a key's
window, so that a stuck hot key leaves room for others.

## How long is a request's way?

60 ms suits one machine. On a hundred busy ones the way is longer with no queue at all, and [a third of the work was refused](fleet.md#three-sizes) while
replicas idled. A fixed 200 ms would make every overload that much slower. The time that requests take would be the wrong measure too, since a queue
lengthens it, and the window would chase its own tail. The time to get a batch *ordered* does not depend on the replicas' backlog. So the allowance is four times that,
between 60 and 200 ms.

It has a price where sequencers and replicas share 4 cores, since there a burst does slow the ordering. Refusals' p99 went from 0.85 to 1.5 s to 1.8 to 2.2 s, and recovery came up
to a second later.

## Making a refusal cheap

Reading, checking and hashing a request costs a sequencer about 5 µs, so refusing 350,000 a second would take nearly half of
those 4 cores. Once the core has told a connection "too many", the connection remembers how many it had in flight, refuses
any more after reading only their sequence numbers, and raises that limit by one for every 16 answers. Only that refusal
sets it. One for a hot key or a dead partition does not, so those still shed only themselves. The limit lapses after 500 ms, or
requests that wait for a dead partition could keep it full.

| Also tried | |
|---|---|
| leave the excess unread in the client | commits held at 95%, but with a median wait of 1.2 s, which is no refusal |
| a throttle queue that stands for 400 ms shrinks to a sixteenth | kept. Alone it gave 58% on 2 partitions, because refusing took the replicas' processor |
| the client refuses locally (`495f6be`) | [its share swung](hot-keys.md#a-flood), and it would have to be written in every client |

A flood on one key once got 66 ordinary trades refused. Its partition was 50 ms behind for a moment, so the claims queued
under "partition unavailable" and filled that queue. A hot key is now the first throttle reason that admission looks for,
and [its requests queue apart](hot-keys.md#what-a-queue-of-throttled-requests-is-for).
