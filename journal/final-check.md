# The last check from outside

Someone who had not read the database's source listed what the documents promise, compared that with
[the checker's list](../checker/README.md#the-promises), and ran the unchanged checker on commit `6ae4376`,
after the last fixes. **No run lost anything or gave a wrong answer, and service always returned.**

All nodes and clients ran on 12 cores of one shared machine, up to eight clusters at once, at a load
average that reached about 90. Every seed was new and was run once, and these are all the runs.

The checker's list holds all seven promises and the claims of service. Of what it leaves out, this check
adds overload, the ten minutes of an id, and SIGTERM.

## The checker's own faults

Each run dealt all 51 faults once, in three hands, with none skipped. All 14 checks passed in every hand.

| Seed | Lanes | Partitions | Attempts recorded | Writes committed |
|---|---|---|---|---|
| 300 | 1 | 1 | 136,989 | 33,229 |
| 306 | 1 | 2 | 136,727 | 32,723 |
| 307 | 1 | 3 | 134,291 | 32,097 |
| 301 | 1 | 4 | 142,331 | 33,874 |
| 308 | 2 | 1 | 165,929 | 40,534 |
| 302 | 2 | 2 | 154,981 | 37,582 |
| 303 | 2 | 3 | 141,805 | 33,821 |
| 309 | 2 | 4 | 140,424 | 33,559 |
| 304 | 3 | 1 | 185,584 | 44,633 |
| 320 | 3 | 2 | 160,543 | 36,814 |
| 321 | 3 | 3 | 147,451 | 33,118 |
| 305 | 3 | 4 | 157,701 | 35,593 |

## Faults during overload

`checker load` and `lockstep bench` ran against one cluster for 70 to 100 s, while a throwaway script drew
from 13 faults: kill or pause a lane's or the epoch leader, pause a replica or two zones' sequencers, kill
a zone or a partition, wipe a replica or a sequencer, roll a sequencer back, and kill everything, with or
without wipes. Some kills also removed the notes. Each fault was dealt at least eight times, and `make chaos`
does not repeat them.

A run had to pass `checker check`, the benchmark's own check and `lockstep verify`, with no exit, panic or
mismatch. A write to 16 tags had to commit while a minority was down, and after every fault. **All passed**,
and that write took 1.0 s at most. After a fault it was sent once the sequencers served and the replicas
had had up to 6 s more, which together took up to 15 s.

| Seed | Lanes | Partitions | Offered each second | Faults | Checker's attempts | Benchmark: sent, committed, refused (millions) |
|---|---|---|---|---|---|---|
| 310 | 2 | 3 | 80,000 claims, 5,000 trades | 13 | 41,161 | 7.0, 1.0, 5.2 |
| 311 | 3 | 4 | 60,000 trades at Zipf 0.99, and reads | 16 | 68,735 | 6.3, 2.7, 3.5 |
| 312 | 1 | 2 | 15,000 trades, bursts of 10 times | 15 | 44,203 | 5.7, 1.7, 3.8 |
| 313 | 2 | 4 | 20,000 trades at Zipf 0.99, 40,000 claims that sell out, fees, buys, swaps, large items, bursts of 3 times | 17 | 46,670 | 8.7, 1.3, 6.9 |
| 314 | 2 | 4 | 60,000 trades, bursts of 5 times | 11 | 58,131 | 9.3, 3.3, 5.8 |
| 315 | 1 | 1 | 200,000 claims, 10,000 trades | 10 | 43,086 | 14.9, 2.3, 12.4 |
| 316 | 3 | 2 | 80,000 trades at Zipf 0.99, 90% crossing, fees, swaps | 11 | 54,985 | 5.6, 1.1, 4.5 |
| 317 | 1 | 4 | 60,000 trades at Zipf 0.99, 60,000 claims, buys | 18 | 43,983 | 10.9, 1.8, 8.9 |
| 318 | 3 | 3 | 40,000 trades, 60,000 claims, bursts of 4 times | 14 | 57,948 | 12.2, 2.2, 9.8 |

**One surprise.** Six times (seeds 310, 311, 314, 316) every replica of a partition had just reported
`serving: false` when the write to 16 tags committed, within 0.7 s. One said `catching up: 83100 tasks are waiting`.
So a replica seems to give verdicts on keys that are free while it works off a backlog on others. No answer
was wrong, but "catches up before it answers" in promise 7 is then true of a key and not of the whole node.

## Ten minutes of an id

Seed 330, 2 lanes and 2 partitions, no other load: 100 updates with ids, a quarter of them aborts, were sent
again after each of 39 faults, and last at 590 s. The faults were the 13 above and a SIGTERM to every node in
turn, which must exit 0. All 4,000 repeats got the first answer, and each update had taken effect once or not
at all, as answered.

## The checker can still fail

Seed 310's history passes untouched. It was doctored in one way at a time:

| Doctored | Rejected by |
|---|---|
| an acknowledged write is missing at the end | `tally` |
| a committed write is told *refused* | `tally` |
| an audit shows one coin more | `porcupine`, `replay`, `market` |
| a write is placed before earlier acks | `positions` |
| an id is answered at two positions | `ids` |
| one replica's hash differs | `hashes` |
| an ack falls inside an outage | `majority` |

## What is not covered

- **`fsync`.** A killed process keeps its page cache, so no run above says anything of a power cut.
- **Waits and size.** No wait was judged, and no cluster had more than 21 nodes.
- **During overload:** network cuts, flipped bits, and a dead member beside a second fault. There `majority`
  and `caught-up` had nothing to judge, and the benchmark's requests were judged by its own check alone.
- A jumping clock, a full disk, TLS and tokens, a new address for clients, the repair of a replica whose hash
  differs, the Go and Python clients, and the rest of the checker's list of what it leaves out.

## Earlier checks

- On `e5baa7a`, seeds 100 to 107 and 110 to 113 passed. **Seed 108 failed:** with two zones killed and one
  back, nothing committed for 90 s, though no answer was wrong. It passed on `a10c793`.
- On `a10c793`, **seed 202 found a stale note that lost writes.** That has been fixed since.
- The change to the checker's model in `7aa80f2`, the 64 KiB limit on a record, was checked by someone who
  had not written it. It is as strict as before, and rejected six doctored histories. Only reads reach that limit.

## On separate machines
