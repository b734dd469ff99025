# H82. A hung measurement of the disk kept the last replica from answering reads

**Found by** the simulator, once [a try at R31](r31-fast-clock-drops-receipts.md) had shifted its draws. An independent test of storage, by a model, then showed it on real processes.

**How it showed.** A replica had no room, its background jobs hung, and its siblings were down. A read ended *unknown*.

**Cause.** Such a replica goes on in memory once its checkpoint is a second old. But no checkpoint starts during a measurement of the disk. If that job was the one that hung, there was no checkpoint to grow old.

**Fix.** `heed_disk` in `running/disk_room.rs` counts the age of a measurement like that of a checkpoint.

**Elsewhere.** That test found that the core thread also called `statfs` once a second, for its status. So if that was the call which hung, the node stopped altogether. A thread of its own now does it (`frontend/measures/vitals.rs`), and status shows the last result.

**Tests.** `hung_statfs_stops_core.py` with its case `list`, and `it_answers_them_while_a_measurement_hangs_too` in `crates/sim/tests/full_disks.rs`, which was the expected failure. It plays 30 seeds.

**Cost.** Such a replica begins to hold unstored rows in memory, within the same bound as during a slow checkpoint. Every node has one more thread.
