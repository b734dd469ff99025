# P18. Operators were told that all was well

**Found by** an independent test of the operator's guides, by a model.

| How it showed | Cause | Fix |
|---|---|---|
| Every trade got `disk_full`, and no alert was pending | Refusals begin long before only 10% is free, and `LockstepRequestsFailing` did not count them | It counts `disk_full` and `over_quota`. Replicas export their room and whether they are full, with an alert for each, and `status` is `DEGRADED` even with no traffic |
| Replicas with hung disks were `healthy`, and `verify` waited for an hour | Nothing looked at the age of a checkpoint | After 20 s there is a note, `DEGRADED` and `LockstepDiskStalled`. `status --wait` goes on waiting, and `verify` ends as `INCOMPLETE` |
| `verify` passed with a table deleted on every replica, and a restart lost the partition | It read through open descriptors | A replica looks at its files' names every second, and writes a deleted one again from its descriptor. The next `verify` fails once, and `LockstepStoreDamaged` fires |

**Where else.** Reads can hang while writes do not, so the scrub's wait counts as a stall too. `verify` read only live rows, through the kernel's cache, and now checks every byte of each file on the disk.
`status` was `healthy` while requests ended as *unknown*. No alert told of damage that a replica had repaired.

`status --wait` still exits 0 on a full partition that stores its checkpoints, and prints `DEGRADED`. It says that the next node may be restarted, and volumes are grown one node at a time.

**Tests.** `full_disk_no_alert.py`, `hung_replicas_look_healthy.py`, `verify_misses_deleted_file.py`, `ops/alerts.test.yml`, two tests in `cli/src/status/tests.rs`, and `a_file_that_is_deleted_…` in `cli/tests/program/damage.rs`.

**Cost.** `verify` reads each store twice. A checkpoint that takes 20 s on a merely slow disk counts as a stall.
