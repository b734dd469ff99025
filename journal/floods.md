# Refusing a flood before it is decoded

**The slow refusals were [traced and removed later](levelling-off.md).**

**Problem.** A refused request had been decoded, hashed and queued first. At five times capacity the API's threads took the processor from the commits, and refusals came after 0.2 to 7 s.
The aim was commits above 90% of capacity, 99% of refusals within 50 ms, and normal service 2 s later.

**Result. Commits level off and most refusals are prompt, but the first two aims are missed.** These are single runs on an idle machine: 12 partitions and 4 lanes on 8 cores, with 600,000 players.
Offered a little too much, they commit 140,000 to 171,000 trades/s.

| Offered | Commits a second | Refusals: median; p99 |
|---|---|---|
| 720,000/s for 5 s, before (`80b28dd2`) | 105,000 to 122,000 | 189; 799 ms |
| 800,000/s for 10 s | 122,000 in the first second, then 139,000 to 148,000 | 2.3; 473 ms |
| the same, with `--unthrottled` | 100,000, then 124,000 to 148,000 | 3.0; 680 ms |

In those runs, nothing was refused from the second second after the burst. One run of `tests/speed/overload.py --capacity 165000` was worse, while the machine's host was busy. Its worst second had 56% of capacity,
or 38% unthrottled. The refusals' p99 was 840 and 918 ms, and 8 unthrottled trades failed afterwards.

Where a leader's core is the limit and has a processor to itself, the refusals' p99 fell from 120 to 3.6 ms. With a lane's three sequencers on one core, commits were 12,000 to 25,000 a second, with 720,000 offered.
They are now 67,000 to 92,000, or 36,000 to 70,000 unthrottled, with 500,000 offered.

## Who decides

| Option | Verdict |
|---|---|
| refuse all of a token's requests while its queue is long (an earlier trial) | it refuses the requests that only travel with a flood, and does nothing when a partition is the limit |
| let the frontend pass a rate, a little above what was lately admitted | not built: it is a second control loop around the gate's |
| **publish each full line's free room after every turn** | the frontend refuses only what the gateway would have refused. A look at a call's procedure and keys tells which lines it needs |

**Our first version knew only gates, and that was not enough.** When the core is the limit, no gate is full. On 12 partitions, only 30% of the refusals were undecoded, their median was 150 ms, and commits were 103,000 to 172,000 a second.
With a lane's sequencers on one core, commits still fell to nothing in one second. So a tenant's queue now has floods too. It is sampled, and each large class gets a quota of what the core takes in 100 ms.

**It also broke a promise,** which showed once the simulator's driver refused floods as the frontend does: a repeat no longer learnt its outcome. The 32 places for recalls are now published as well.
A dated id under a second old does not get one. Otherwise the flood would keep them all, and each of those refusals would take a trip through the log.

## Clients

[An earlier client](overload.md) refused a share of its requests, and the share swung. Credits have no share to estimate: each outcome earns two.
A client cannot tell a heavy call from a light one of the same procedure, nor a hot key from a cold one. So it does not react to `overloaded` itself. The frontend sets `slow_down` only where all calls of that procedure and partition are in the flood.
A flood on a hot key is therefore refused undecoded, but not held back.

## What is left

- **The slow refusals were not traced.** The gateway still gives 4 to 8% of all refusals, and some of those first take a trip through the log as a recall. A hedged request is refused only once all its copies are.
  There were also 9 or 10 handovers in each burst. Try first: no recall for a young dated id in a flood, and no handover during one.
- **An API thread can itself be the limit.** With nine processes on one core, it gets a tenth of that core. The excess then waits in the client's stream, where no gate sees it, and refusals took 1.7 to 2.4 s at the median.
  Shedding by the stream's backlog was not built: a bulk load fills its window in the same way.
- **A saturated leader still looks slow, and hands over.** Its successor has to find the flood again.
- Updates, reads, HTTP and calls over 1 KiB are still decoded before they are refused.
