# H19. Overwrites outrun compaction

**How it showed.** Trades on constant data got `disk_full` within seconds, on disks of 2.5 times that data: beside endless loops on every core, and also from a caller who merely did not wait for compactions.
One replica ran out of disk, and again after a restart. That is what [H15](h15-disk-amplification.md) left.

## The refusals

**Cause.** A replica called its disk full as soon as it had no room, though a compaction was about to free some. It looked again only at its next checkpoint. And compaction had the lowest priority,
so on a busy machine it did not run. A higher priority alone was tried first, and only put off the refusals from 11 s to 15.

**Fix.** A disk is *full* only if the store has no room and no compaction to make some. Until then it *awaits room* (`executor/running/disk_room.rs`), and gateways hold the writes to that partition
for as long as their callers wait. Reads and deletions go on. Only 32 of a token wait on each sequencer, since they are let go at once, into what may be little room.
The replica measures its room every 20 ms while that is short and the store compacts, and every 100 ms while it is full. Compaction has the priority of checkpoints.

A commit that waited for room also looked at the disk only after each compaction, and so missed a volume that had been grown. It now looks every 10 ms.

## The stops

Admission does not heed one full disk beside two with room. So the replica whose compaction lagged went on storing checkpoints, into the room that the compaction needed.
Now it holds itself back, in two places:

- Execution waits once the next checkpoint would pass the room by a quarter of the margin (`executor/running/mod.rs`).
- Once no more than half of the margin and the largest write are left, a commit waits for as long as compaction has work (`storage/src/state.rs`).

The room is reckoned for one compaction, but the next begins at once, and the first one's inputs were kept until the next commit.
Writers who were refused had hidden that. A first version that let them wait filled the disks to the last byte, and replicas stopped. There were two causes:

| The inputs stayed | Now |
|---|---|
| until the next commit, which a pause puts off | each measurement frees them |
| while the store counted its live rows, for 2 s on a starved core, since an iterator keeps its files | it counts once for each commit, in pieces of 2 MiB, and frees inputs between them |

**Tests.** `starved_compaction.py` and `outrun_compaction.py`, the last three stories of `sim/tests/full_disks.rs`, and `a_commit_that_waits_for_a_compaction_…` for the grown volume.
For the stops: `one_small_disk.py`, `a_replica_whose_disk_alone_is_full_…` in the simulator, and the tests on inputs in `storage/src/state.rs`.
The scripts fail their set-up unless replicas have noted that they have no room. `large_writes_small_disk.py` is only a guard: it stopped no replica before the commit's wait allowed for the largest write, either.

**Cost.** Compaction can take a tenth of a core from execution, where it took a seventieth. That was not measured. A replica with no room checkpoints in steps of 4 to 128 MiB. A compaction costs one more save of the manifest's tail.
A disk that is truly full answers `overloaded`, and not `disk_full`, while it still compacts. Health reports have a changed field.

## What 0.2.0 left

- Writers are paused, and not slowed evenly, so a short timeout ends in `overloaded`. `compaction_pauses_writers.py` is the expected failure. To pace them, a replica would have to predict what a compaction frees, and when. That was not built.
  A pause lasts as long as a compaction does. On a machine with some thirty runnable threads for each core, one passed 15 s, and `outrun_compaction.py` gave up. Starvation is the likely cause, and was not proved.
- A replica that alone lacks room runs nothing meanwhile, since it must run the log in order. It falls behind, as with a slow disk, and catches up. It still stops if the data itself outgrows its disk.
  If its siblings are down or wait too, so do reads. The expected failure is `known_issue_h19_…` in `sim/tests/full_disks.rs`.
- The margin is no proven bound. Keys are stored twice and new rows are compacted too, so a write of 8 MiB can need more than the least margin of 16 MiB. So can the records of a checkpoint, or a compaction
  that is quicker than the release of its predecessor's inputs. No single write was seen to stop a replica. The margin is a 64th of the disk, up to 512 MiB.
- A burst can pass the margin, because what is in the log must be run. In `burst_fills_small_disks.py`, the expected failure, twelve callers add 7 MiB each to disks of 85 MiB. A compaction then finds no space.
  RocksDB tries it again every second and counts it as running meanwhile, so the next commit waits until the volume is grown. Payments commit again on grown volumes.
  With 24 callers on 600 MiB it showed too, and one replica stopped in one run of two. One run on 2 GiB was clear.
  `a825a243` does all the same, but says `disk_full`, where writers now wait and get `overloaded`. Two fixes were tried, and both were undone:

  | Tried | Result |
  |---|---|
  | A compaction that keeps failing does not count as under way | Writers got `disk_full`. But commits no longer waited, and a replica stopped in two runs of seven |
  | That, and each key's witness is charged to the room before it is stored | All three replicas ran out of disk and stopped, in four runs of nine |

  A fix must bound the bytes that sequencers admit by the room that the replicas last reported.

## The second fix

It came with [V22](v22-deletions-fill-full-disks.md) and [H30](h30-disk-full-outlasts-remedies.md), and needed no bound on admission.

- Tables take at most a 256th of the disk, so a merge gives room back as it goes, and not in steps of 16 MiB.
- A commit or a merge that does not fit waits. `burst_fills_small_disks.py` shows that.
- A replica whose checkpoint has taken a second runs on in memory if no sibling serves. `a_replica_that_waits_for_room_answers_reads_…` shows that.

**Cost.** The checkpoint after such a wait is larger.

## The third fix

**A script that showed nothing.** `outrun_compaction.py` and `compaction_pauses_writers.py` failed their set-up, which demands that replicas run out of room. Since merges give room back table by table,
their one caller no longer outruns compaction: the disks peaked at 1.2 times the data. `many_outrun_compaction.py` has the same data, disks and timeouts, eight callers and twice the trades, and allows no refusal at all.
All three replicas run out of room there, and the longest wait was 0.2 s.

`one_small_disk.py` and `large_writes_small_disk.py` failed their set-up alike. `CASE=alone` and `CASE=large` replace them. The first needed a smaller volume, of 2.25 times the data, to run out of room.

**Short pauses refused a crowd.** With 50 callers, 280 of 9,880 trades got `overloaded`, though no pause passed 0.4 s: all but 32 were turned away at once.
Now all may wait as long as they would for a failover, and the last 32 until their timeout. `CASE=crowd` shows it. The burst after a pause can be that much larger.

## What remains

Writes that outrun compaction for good must be refused in the end. A disk takes only so many bytes a second and memory holds only so many requests, so that is overload like any other.
