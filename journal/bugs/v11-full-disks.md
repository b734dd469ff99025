# V11. A token that may write stopped a partition by filling its disks

**How it showed.** One token wrote new rows until all three replicas stopped with a full disk, for every token (`tests/bugs/token_fills_disks.py`).

**Cause.** Nothing looked at the disk before a write. And a store that has filled its disk cannot shrink, since deleting and compacting both write.

**Fix.** After each checkpoint, and at its start, a replica asks its store how much room is left (`storage/src/space.rs`). That leaves out a margin, and what a compaction needs:
the store's own size, up to 4 GiB or a twentieth of the disk. The replica deducts what it has written since, and reports when nothing is left.
Gateways then refuse, as `disk_full`, whatever may write on that partition or leave a record there. Reads, repeats, updates that only delete, and changes to modules and tokens go on.
A full replica also stops storing its archive for a sibling. The decision is admission's, so no outcome depends on a disk.

One full disk refuses nothing while two others have room: that replica [waits for compaction](h19-starved-compaction.md) or else stops, and the partition bears it. Otherwise one zone could stop all writes.

A first version took the tables' whole size for what a compaction writes, and refused H15's trades on the disks that the documents ask for. A small store that is nearly full now counts its live rows.

That was not enough. The trades were still refused every few seconds, with constant data, and `disk_outgrows_sizing.py` gave up. There were four causes:

| Cause | Now |
|---|---|
| The checkpoint that would find the room again began only when none was left | it begins when a quarter is used |
| An overwrite was charged like a new row, for being stored and for being compacted | it is charged for the first only |
| RocksDB set up to 35 MiB aside for the table that it was writing, which looked like another program's | it sets nothing aside |
| Up to 32 MiB of dead rows set off no compaction, so the room could stay at 0 | 16 MiB |

A replica with 25 MiB on a disk of 64 then stopped, in one run of four. The likely cause: a compaction's inputs stay until the next checkpoint, and a second compaction can begin before it.
So a store now leaves twice its size free, up to 64 MiB. In a larger one the first of the two rewrites only the upper level, which is left to the margin. That is not a proven bound.

**Tests.** `sim/tests/full_disks.rs`, and one seed in fifty has full disks throughout its storm. `full_disks_go_on.py` fills real disks with eight callers, restarts the replicas, deletes the rows and writes again. `disk_outgrows_sizing.py` is the honest user.

**Cost.** A store of under 4 GiB can use only half of its disk, and one of under 32 MiB a third. Space is not divided among tokens: one can still get every token's writes to a partition refused, until an administrator revokes it
and deletes its rows. Procedures that would only delete are refused too, since that is not known beforehand. Overwritten rows take room until they are compacted, so a nearly full store checkpoints more often, and [holds up](h19-starved-compaction.md) overwrites that outrun its compaction. A store of under 320 MiB is compacted up to twice as often. Health reports have one more field.
