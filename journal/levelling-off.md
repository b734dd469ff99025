# Levelling off in an overload

**Elections and the first second were [taken up later](starved-leaders.md).**

**Problem.** With [early refusals](floods.md), five times capacity still gave refusals a p99 of 460 to 840 ms, and the worst second had 56 to 90% of capacity.
The aim is 50 ms and 90%, with normal service 2 s later (`tests/speed/overload.py`: 12 partitions and 4 lanes on 8 cores).

## Where the time went

We logged each slow refusal in the client, and each leader's lines every few milliseconds. 97% of the refusals were already prompt. The rest came in lumps, about 500 ms after the burst began and after each handover.

- **A leader's core is starved.** It is one of about sixty busy threads, so its turns take 30 to 70 ms, and each takes in 1,024 requests. A flood was found after four turns, when 20,000 requests or more were queued.
- **Those were refused after their wait,** as overdue at 400 ms or because their gate was full. That is the worst of both: the work was spent, and the caller had waited.
- **A starved leader handed over,** six to nine times a run, and its successor let in a new backlog. So did a single turn that emptied the queue.
- **A line of "75 ms" stood for 300 to 600 ms.** A gate grants 10 ms of work at a time, and its keeper had a turn only every 40.
- **One turn in which a replica lost the processor** raised its measured cost from 15 to 200 µs a unit. Its line then seemed ten times too long.

## Decision

**A flood's request is refused when it is read, or not at all.** The API's threads hold every request against the published floods, whatever its protocol. What they let in is served, unless its line is four times too long.
The rule for overdue requests is deleted, with its exemptions by kind and key.

These are single runs, with 800,000 trades/s for 5 s from a client that does not slow down. The machine was busy with builds, so differences under 10% mean little.

| Build | Refusals' p99 | Commits in the first second; later |
|---|---|---|
| before, four runs | 459 to 602 ms | 103,000 to 145,000; 121,000 to 176,000 |
| refuse only when reading, sleep 2 ms between reads of a flood, and no hedges after `overloaded` | 54 ms | 114,000; 135,000 to 153,000 |
| and no handovers, two runs | 76 and 142 ms, mostly the generator's lateness | 130,000 to 136,000; 135,000 to 162,000 |
| and lines sized by what they pass, no pace from a lone stall, no look at the keys, and no wait for the generator's tally | 20 ms | 155,000; 169,000 to 193,000 |

The changes within a row were not measured apart. The last row also has other work on the replicas and the transport. The sleep took the API's threads from about 2.0 cores to 1.55.

## What failed

- **Taking in 4,096 requests a turn.** Turns grew, so the flood was found later: 291,000 got in during the first second, 91,000 were committed, and the refusals' p99 was 277 ms.
- **We expected refusals to take the commits' processor.** Looking at 800,000 requests a second took 3% of the eight cores. Waking for each small frame cost more.
- **We suspected recalls and TCP's retransmission timer,** since 600 ms is 200 + 400. The trace showed neither.
- **Letting possible repeats into a full line.** The API passes them on for a recall, so with chosen ids they kept the line at four times its length. A new story showed it. They get their recall again.

## Result

**The aims are missed, except for the recovery.** The test's bursts ran once on an idle machine, at `f0cbd285`. That machine committed only 70,000 trades/s with 190,000 offered, and its p99 was about 160 ms at 35,000/s.
We do not know whether the machine was slow, or a change since `b5f62bb3`. The search for the capacity began at 190,000/s, and so had only that step.

| Client | Worst second, of capacity | Refusals' p99 | Failed 2 s later | p99 then, times that before |
|---|---|---|---|---|
| slows down | 75, 54% | 1,950, 782 ms | 0 | 1.95, 0.99 |
| does not | 69, 59, 70% | 200, 995, 733 ms | 0 | 0.99, 0.97, 0.95 |

Beside floods, checkout is better off, in one run each against `a6335d4b`. With the two floods of `make hostile`, its p99 fell from 75 to 47 ms. In `intake_queue.py`, 9% of the probes were refused, against 52%.

## What is left

- **Starved leaders are deposed.** Those runs had 8 to 16 unplanned elections each, and 43,000 to 130,000 requests were sent again. On the busy machine, commits halved for 300 ms after a change of leader.
  The timeout is 2.5 times the longest recent silence, and a silence that passes it teaches nothing. Try first: stretch it more steeply once silences are long.
- **The gateway still gave 1 to 5% of those refusals,** and we suspect that they are the slow ones. It gave under 0.1% at 200,000 commits a second. Their reasons were not recorded.
  A line's published room does not count the requests in the queue before it.
- **The first second has about 80% of the later ones' commits,** even without an election. The work in flight grows from 30 to 200 ms in it.
- **The generator can be the limit.** It takes about 12 µs a request. At 1M/s on the busy machine it was up to 470 ms late, which counts in the refusals' time.
