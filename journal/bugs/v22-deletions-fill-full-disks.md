# V22. Requests filled a full partition's disks, and its replicas could not start

What is left only refuses, and is listed as H91.

**Found by** an independent test of durability and recovery, by a model.

**How it showed.** A partition refused writes as `disk_full`. A client went on with deletions under chosen ids, which all aborted. A minute later all three replicas had stopped for lack of space, and they did so again at each start.

**Cause.** A gateway let every update pass that only deletes, whatever record it left. And a replica wrote each checkpoint and each merge whether it fitted or not.

**Where else.** The same end could be reached in three more ways. The first was read, and the others were shown.

- The records of dated ids were bounded only by shares of memory, and stayed after their window.
- Small calls that write megabytes were in the log before the replicas had said that they were full: 80 MB on a disk of 96 MiB.
- Another file took the space.

**Fix.**

- A deletion may leave a receipt on a full partition only while half of the margin is left. Replicas say so with `DiskState::FullOfRows`, from format 18 on. Before that it is refused as soon as the partition is full.
- A full replica drops dated records as their windows end, and one that is nearly out of space has a quota of a few hundred (`executor/running/disk_room.rs`).
- A commit waits above a floor of free space, and a merge waits until its next table fits. Tables take at most a 256th of the disk, so a merge needs little room (`storage/state`).
- The replica serves from memory meanwhile.

That was the first try, and it left a partition alive but stuck after a burst larger than its disk: the deletions ran, but could not be stored behind the checkpoint that did not fit.
So a replica gives up such a checkpoint after 10 s if there are later writes, replays, and stores both as one.

**Tests.** `deletions_fill_full_disks.py`, `full_partition_is_emptied.py`, `deletions_leave_receipts_…` in `sim/tests/full_disks.rs`, and `a_merge_that_does_not_fit_…` in `storage/src/state/tests.rs`.

**Cost.** A deletion under a chosen id can be refused, and waits for compactions like a write. On a full partition, a repeat after its window no longer finds its outcome. A store on a disk of under 4 GiB has more and smaller files. Health reports have a new variant.

**What remains.** What is not stored is held in a 32nd of the memory budget. If a burst and the deletions after it exceed both that and the free space, the replica stays up but waits for a larger volume.

**Deleting older rows** freed nothing if the burst alone exceeded the free space, since a checkpoint is atomic (`burst_outlasts_deletions.py`). The old rows cannot go while the stored checkpoint needs them, so a replica must do without that one for a moment.
A commit that waits now works out whether it would fit once its own deletions are merged. If so, it stores those first, under the mark of an unfinished state transfer (`storage/state/clearing.rs`).
It needs the leave of both siblings, so two sound checkpoints remain (`executor/running/clearing.rs`). If it is killed in between, it fetches a sibling's state.
That takes two new messages, from format 18 on. It is not done with a sibling down, which would leave one copy, nor while slots move. `CASE=two` is the expected failure.

These were weighed for a partition with a replica down. None was built, and none is a proof that no design could do it.

| Design | Why not |
|---|---|
| The leave of one sibling | If the replica is killed meanwhile and that sibling's disk is lost, acknowledged writes are gone though two disks survive |
| The same, only while the dead replica's checkpoint could still be replayed | That is safe, but does nothing if it died before the last checkpoints that fitted. Its siblings do not know that checkpoint either |
| A reserve file | A burst can pass any reserve |
| A checkpoint in which the deletions have run and the burst has not | It must hold the burst's arguments, which can be as large as its rows |
| Keeping only the hashes of the deleted rows | A replay needs the values that any transaction in between has read, and nothing tracks those |
| Keeping the checkpoint's writes in the sequencers' logs until they fit | It would work, but is a second way to store state, with new formats |

An independent test of that fix, by a model, killed a replica in between. It never served again, since a donor offered only a new checkpoint, and neither sibling could store one (`killed_while_clearing.py`).
A donor whose checkpoint waits on a full disk now offers its stored one. A transfer may take a quarter of the floor, since its donor may be at that.

**A disk filled to the last byte** by another program failed a write, which stopped the node. A replica whose disk is at its floor replays instead, and its next checkpoint waits for room.
`brimful_disk.py` shows it. A disk that refuses writes while it claims to have room still stops the node. So can the node's files outside the store, which were not changed.

**A later correction.** Records were first dropped as soon as the disk was full. Seed 117 caught one that was forgotten while the margin had room for it. They are dropped only once the margin is thin.
