# H82. A hung measurement of the disk kept the last replica from answering reads

**Found by** the simulator, once [a try at R31](r31-fast-clock-drops-receipts.md) had shifted its draws. It was not shown on real processes.

**How it showed.** A replica had no room, its background jobs hung, and its siblings were down. A read ended *unknown*.

**Cause.** Such a replica goes on in memory once its checkpoint is a second old. But no checkpoint starts during a measurement of the disk. If that job was the one that hung, there was no checkpoint to grow old.

**Open.** A fix was written: `heed_disk` in `running/disk_room.rs` counts the age of a measurement like that of a checkpoint. The one seed that it was tried on then passed. It came too late for a full run of the tests.

**Test.** `known_issue_h82_…` in `crates/sim/tests/full_disks.rs` is the expected failure. The story beside it fails too if its draws make the measurement hang.
