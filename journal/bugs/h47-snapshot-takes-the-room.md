# H47. A long snapshot takes a small disk's room

**Found by** a reading of this journal, by a model: [a donor with 600 MB had reached 1.7 GB](../own-tables.md).

**How it shows.** Rows are overwritten on disks of 3.2 times their size, while an export is read slowly. Writes get `overloaded`, and checkpoints wait, for as long as it runs. No replica stops.

**Cause.** A snapshot keeps its tables. They count against the room, and no merge can free them.

**Fix.** A replica closes its callers' snapshots once they hold up compaction and have taken three quarters of the room that it would otherwise have. A full partition has no such room, so it can still be exported and backed up.

- A backup's base keeps its snapshot.
- A donor asks its recipient to end the round, and keeps the session.
- An export cannot begin again, since it has printed rows. So it keeps what a slow output has not taken in a temporary file, and is soon done with its snapshots (`export/spool.rs`).

**Cost.** An export with a slow reader takes up to a quarter of what is free in `TMPDIR`. It fails if both of a partition's snapshots are closed.

**Tried and undone.** At first a base's snapshot was closed too, and a donor with no room dropped its session. An independent test of the fix, by a model, showed that under steady overwrites such work never ends:
a replica began 12 transfers in 120 s and did not serve, where 0.2.0 needs one and 12 s. A partition that stays on two replicas, or without a backup, is worse than writers who wait.

While a base or a state transfer holds all the room, writes wait or get `overloaded`, as in 0.2.0.

**A donor gives way, and keeps its session.** From format 18 on it drops only the snapshot, and serves the rest of the round from its store as it is (`Sibling::LaterRows`). The next round refreshes every key that was written meanwhile, so no work is lost.
Only a round that has kept its snapshot can be the last. So that one does, a donor gives way in at most eight rounds that only refresh, and not once it has lost track of its keys. Writers can wait for such a round.
In `tight_donor_never_finishes.py` with `CASE=writes`, 318 writes committed in the transfer's 12 s before, and both writers stood still for over 3 s. Now 1,370 do, none of them late, and the transfer takes 21 s.
Simulated disks never make a donor give way. With that forced, the stories of retention had 63 such rounds and no wrong hash. One, whose fetch barely outruns its load, passed its limit of 60 s.

**Where else.** The same reading found that the bound on [a backlog's cold rows](../loads-at-once.md#a-backlog-that-fed-itself) had been seen only in a unit test. `backlog_of_cold_scans.py` tries it on real processes, with 270 MB of rows and a budget of 512 MB.
The cache reached 80 MiB of its 64, and the process 171 MiB. It was not run on a build without the bound, nor with 10 GB.

**Tests.** `slow_export_takes_the_room.py`, `tight_donor_never_finishes.py` and `base_never_ends_on_tight_disks.py`.

An independent test of the undoing, by a model, stopped a partition's writes for 29 s with a bucket that went silent during a base (`silent_bucket_stops_writes.py`). 0.2.0 stops them for 15 s.
The uploader held itself back for want of room, so the sequencers kept their logs for it until those were full.

A base now gives way if writes need its room and the target has taken no page for 5 s. If those pages then arrive after all, the next base waits twice as long as they took, so a slow target still gets one.
A snapshot is also closed before the last pages have arrived, and before a failed base is deleted. And [only one replica takes a base](h31-slow-link.md#three-bases-at-once), so its siblings keep their room.

**A snapshot lives in the room for compaction.** A base whose target was slow but steady still stopped writes (`base_never_ends_on_tight_disks.py` with `CASE=slower`), with half of the disk free.
A store leaves its own size free for merges, and what a snapshot kept was counted as rows, which need that room again. But a snapshot can keep no more than the store that it was taken of, and a merge goes table by table.

- What snapshots keep now takes that room first, down to a quarter of the store (`storage/state/space.rs`). It lets no more live rows in.
- While a snapshot holds the older layers and room is short, the newer ones are merged among themselves, so overwrites stop adding up (`storage/state/policy.rs`).

The first try counted only the snapshot's own tables as kept. Its test failed, since a merge that the snapshot had stopped halfway holds its output too.

That script had 5 writes refused and its base after 86 s. Now none is refused, and the base takes 35 s. `a_snapshot_leaves_room_for_endless_overwrites_…` in `storage/src/state/tests.rs` overwrites a store five times under one snapshot.
It costs more merging meanwhile, and a fuller disk. Once the snapshot ends, writers can wait for a part of one merge. That was not timed on a large store.

**What remains** is a disk that cannot hold the store twice beside the margin and that quarter, if most of its rows are overwritten during one base or last round. `CASE=fuller` shows it.
[Bases in parts](../snapshots.md#the-base) remove that for a target that keeps up with the changes, which the one in `CASE=fuller` does not.
