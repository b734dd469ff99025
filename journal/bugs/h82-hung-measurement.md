# H82. A hung measurement of the disk kept the last replica from answering reads

**Found by** the simulator, once [a try at R31](r31-fast-clock-drops-receipts.md) had shifted its draws. It was not shown on real processes.

**How it showed.** A replica had no room, its background jobs hung, and its siblings were down. A read ended *unknown*.

**Cause.** Such a replica goes on in memory once its checkpoint is a second old. But no checkpoint starts during a measurement of the disk. If that job was the one that hung, there was no checkpoint to grow old.

**Fix.** `heed_disk` in `running/disk_room.rs` counts the age of a measurement like that of a checkpoint.

**Test.** `it_answers_them_while_a_measurement_hangs_too` in `crates/sim/tests/full_disks.rs`, which was the expected failure. It plays 30 seeds.

**Cost.** Such a replica begins to hold unstored rows in memory, within the same bound as during a slow checkpoint.
