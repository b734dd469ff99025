# The last check from outside

Someone who had not read the database's source listed what the documents promise, and ran the unchanged
checker on commit `f91bebb`, after the last fix, which changed how a replica fetches a sibling's state.
**No run lost anything or gave a wrong answer, and service always returned.**

All nodes and clients ran on 12 cores of one shared machine, up to nine clusters at once, at a load
average that reached about 150. Every seed was new and was run once, and these are all the runs.

## The promises

[The checker's list](../checker/README.md#the-promises) holds all seven promises and the claims of service.
Of what it leaves out, this check adds overload, old ids, and SIGTERM.

| Promise | Held in every run by |
|---|---|
| 1. What is acknowledged is never lost or reversed | `saved`, `tally`, `replay`; the benchmark's balances |
| 2. Strictly serializable | `porcupine`, `positions`, `replay` |
| 3, 4. Replicas have the same state and verdicts | `hashes`, `lockstep verify` |
| 5. No wrong answer without a majority; a refusal has no effect | `majority`, `refused` |
| 6. An id takes effect once and keeps its answer | `ids`; the repeats below |
| 7. An old or empty disk catches up first | `caught-up`, `replay`; the repeats to rebuilt replicas. See the surprise below |
| Coins are conserved, and an item has one owner | `market`; the benchmark's check |
| Service goes on without a minority, and returns unaided; no node exits | `incidents`; the write to 16 tags |

## The checker's own faults

Each run dealt all 51 faults once, in three hands, with none skipped. All 14 checks passed in every hand.

| Seed | Lanes | Partitions | Attempts recorded | Writes committed |
|---|---|---|---|---|
| 400 | 1 | 1 | 150,477 | 37,198 |
| 406 | 1 | 2 | 137,072 | 33,566 |
| 407 | 1 | 3 | 128,028 | 30,664 |
| 401 | 1 | 4 | 136,426 | 32,410 |
| 408 | 2 | 1 | 156,548 | 37,749 |
| 402 | 2 | 2 | 159,673 | 38,780 |
| 403 | 2 | 3 | 146,298 | 35,025 |
| 409 | 2 | 4 | 132,386 | 30,137 |
| 404 | 3 | 1 | 166,790 | 39,446 |
| 420 | 3 | 2 | 152,110 | 33,900 |
| 421 | 3 | 3 | 155,123 | 35,631 |
| 405 | 3 | 4 | 153,523 | 34,525 |

## Faults during overload

`checker load` and `lockstep bench` ran against one cluster for 90 or 100 s, while a throwaway script dealt
62 faults in all. `make chaos` does not repeat them. Only one zone ever lost disks.

| Fault | Times |
|---|---|
| wipe a replica | 6 |
| wipe a replica, and once its fetch has begun kill the donor; or the replica itself | 7; 6, of which one saw no fetch and killed nothing |
| wipe a zone's replicas, and pause all their siblings once they serve | 7, of which two paused nobody: they did not serve within 8 s |
| roll a replica back by seconds; a zone's replicas to before the load | 6; 5 |
| reboot everything, and wipe a sequencer and a zone's replicas | 7 |
| kill, pause or reboot a leader; pause a replica or a majority; kill a zone or everything; roll a sequencer back | 18 |

A run had to pass `checker check`, the benchmark's own check and `lockstep verify`, with no exit, panic or
mismatch. A write to 16 tags had to commit within 90 s after every fault, and also while a leader,
a zone or one replica was stopped, except in roll-backs and the faults aimed at a fetch.

The script also sent updates with ids before and during the load, a quarter of them aborts, and repeated them
at random. At the end it **killed every replica outside the zone that had been wiped**, and sent every id again, so that
only fetched records could answer for the older ones. Each had to get its first outcome and position, and to have taken
effect once or not at all, as answered. **All passed.** Replicas began 91 fetches.

| Seed | Lanes | Partitions | Offered each second | Faults | Checker's attempts | Benchmark: sent, committed, refused (millions) | Repeats: all, and at the end |
|---|---|---|---|---|---|---|---|
| 410 | 2 | 3 | 80,000 claims, 5,000 trades | 10 | 43,653 | 7.8, 0.8, 3.7 | 3,856, 2,260 |
| 411 | 1 | 2 | 15,000 trades, bursts of 10 times | 11 | 43,673 | 6.4, 2.0, 4.2 | 2,567, 1,559 |
| 412 | 3 | 4 | 60,000 trades at Zipf 0.99, and reads | 16 | 64,608 | 7.1, 2.5, 4.1 | 3,775, 2,179 |
| 413 | 1 | 1 | 200,000 claims, 10,000 trades | 8 | 50,052 | 19.2, 3.0, 15.7 | 3,047, 1,833 |
| 414 | 2 | 4 | 60,000 trades among 800,000 players, bursts of 5 times | 7 | 37,717 | 13.2, 1.3, 8.3 | 2,432, 1,535 |
| 415 | 3 | 2 | 80,000 trades at Zipf 0.99, 90% crossing, fees, buys, swaps | 10 | 50,489 | 8.1, 1.0, 6.1 | 3,208, 1,957 |

**The slowest return** was in seed 414: after everything was rebooted and a zone wiped, the write to 16 tags committed
38 s after the kill, having been tried for 19 s. One fetch there took 29 s. Every other such write took 1.6 s at most.
After a fault it was sent once the sequencers served and the replicas had had up to 6 s more, together up to 17 s.

**One surprise,** as on `6ae4376`. In every run, every replica of some partition had at least once just reported
`serving: false` when that write was sent, and except in the case above it committed within 1.6 s. So a replica seems
to give verdicts on keys that are free while it works off a backlog on others. No answer was wrong, but "catches up before
it answers" in promise 7 is then true of a key and not of the whole node.

## Old ids

Seed 430, 2 lanes and 2 partitions, no other load: 100 updates with ids, a quarter of them aborts, were sent
again after each of 33 faults, and last at 500 s. The faults were kills, pauses, wipes, a sequencer's roll-back, and
a SIGTERM to every node in turn, which must exit 0. All 3,400 repeats got the first answer, and each update had
taken effect once or not at all, as answered.

## The checker can still fail

Seed 410's history passes untouched. It was doctored in one way at a time:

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
- **An id's last 100 s,** which were checked on `6ae4376` only.
- A jumping clock, a full disk, TLS and tokens, a new address for clients, the repair of a replica whose hash
  differs, the Go and Python clients, and the rest of the checker's list of what it leaves out.

## Earlier checks

- On `6ae4376`, all 22 runs passed: the whole deck on twelve shapes (seeds 300 to 309, 320 and 321), 125 faults during
  overload (310 to 318), and ids repeated up to an age of 590 s (330). The seven doctored histories were rejected.
- On `e5baa7a`, seeds 100 to 107 and 110 to 113 passed. **Seed 108 failed:** with two zones killed and one
  back, nothing committed for 90 s, though no answer was wrong. It passed on `a10c793`.
- On `a10c793`, **seed 202 found a stale note that lost writes.** That has been fixed since.
- The change to the checker's model in `7aa80f2`, the 64 KiB limit on a record, was checked by someone who
  had not written it. It is as strict as before, and rejected six doctored histories. Only reads reach that limit.

## On separate machines
