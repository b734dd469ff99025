# The replay of power cuts, repeated

An [independent test](independent-tests.md) replayed a run with power cuts, and 3,835 answers differed while 820 requests were unsettled. A second reading cut that to 72.
Neither its record nor its program was kept, so **those 72 answers can never be examined.** This is the same experiment again, by a model, on `c981285f`. No answer differed.

## Method

The [promise check](../tests/promises) has a round `power`. It kills every node, removes the notes in shared memory, and lets [disks.py](../tests/power/disks.py) drop all that was not synced.
One sequencer of each lane also loses its last record, if that has no note. When the load ends, every id without an outcome is looked up, and never sent again. Then all outcomes are replayed by position, and each must match byte for byte.

```sh
cd tests/promises
TMPDIR=/dev/shm go run . -lockstep ../../target/release/lockstep -marketplace ../../examples/marketplace/marketplace.wasm \
  -power ../power -faults power -seed 3 -lanes 1 -partitions 2 -worlds mix,market,tally -pace 0.1 -seconds 14 -keep record.gob
```

## Counts

These are all the runs that were made, on three cores that other tests shared. A seed does not fix the timing.

| Seed | Lanes, partitions | Worlds | Cuts | Files changed, tails lost | Replayed | Known only by look-up | Differ | Differ without the look-ups |
|---|---|---|---|---|---|---|---|---|
| 1 | 1, 2, with TLS | mix, fee, market | 10 | 29, 6 | 9,212 | 576 | 0 | 1,375 |
| 2 | 3, 3, with TLS | mix, drop, chase, market | 16 | 64, 25 | 13,132 | 802 | 0 | 1,963 |
| 3 | 1, 2 | mix, market | 5 | 9, 0 | 1,468 | 149 | 0 | 39 |
| 5 | 2, 3, with 24 other faults | crowd, cut, fee | 24 | 68, 20 | 34,261 | 2,002 | 0 | 4,045 |

No id's fate stayed open. Each run also had writes without an id, which are counted by their marks. Run 1 was falsified in fifteen ways, and each was caught.
`tests/power/cuts.py`, whose checker shares no code with this one, reproduced 52,158 answers with seed 1, and 41,050 with seed 2 and `--change-lanes`, in 70 s each.

The control, seed 4, ignored the logs' syncs (`UNSYNCED=.log`). It failed at its first cut: service never returned, 1,906 ids stayed open, and 6 answers differed.

## What the earlier differences probably were

A request that is in flight at a cut may be in the log, and run after the restart, although its caller never hears of it. A replay that lacks it gives another answer to each later reader of its keys.

The last column shows that on the same records. `-unsettled` leaves out the look-ups, and thousands of answers then differ, as in the earlier run. With the look-ups none does, so each of those differences is explained by requests that ran unheard.
Adopting observed counters, as the second reading did, cannot undo all of them: an unheard request can also put, delete, or decide whether a later one aborts.

That fits the 72, and does not prove it. A replay with unsettled requests is no evidence either way, so settle them first.

## The record

[figures/power-cuts.gob.xz](figures/power-cuts.gob.xz) is all of run 3. To judge it again, unpack it, and run `go run . -check power-cuts.gob` in `tests/promises`, with or without `-unsettled`.
