# L44. A backup kept a row that a repair had overruled

**Found by** an independent test of flipped bits, by a model.

**How it showed.** A bit flipped in a procedure's code, in the replica that had the backup's turn. It uploaded a wrong row before the next comparison of hashes, up to 500 ms later. The replica was repaired and status said
`healthy`, but every restore of the present failed its hash, and a restore `--at` that epoch gave the wrong row.

**Cause.** An epoch entered the change log as soon as it was complete, and a snapshot was given as soon as it had settled. Nothing recalled either after a repair. The feed and exports read the same log and snapshots.

**Fix.** [Agreed epochs](../agreed-epochs.md) has the design and the options. The change log and snapshots wait for a sibling's hash. What has left without one is compared after any repair or change of the turn, and written again.

The lead that a repaired replica keeps its wrong change log was half right. An outvoted replica's log is set aside with its store, and a replay cuts the log back. A state transfer for mere lateness keeps it, but it now holds only agreed epochs.

An independent test of this fix, by a model, found a wrong base that stayed, since it lay after the last segment (`overruled_base_stays.py`). Bases are now deleted up to the progress.

**Cost.** A feed that reads from the active replica waits for a sibling, which is 30 to 110 ms behind by design. While a reader waits or a block is pending, a replica sends each sibling up to 50 small questions a second.
Whoever takes the turn reads one segment back. While siblings are far behind, or no epoch has a hash, changes leave 2 s late. CPU and the feed's lag were not measured under load.

**What remains.**

- A feed or an export can still get a wrong row from a replica whose siblings have been silent for 2 s, or after a wrong loan, on which all three agree until the alarm. Its callers got that answer too.
- A wrong row that is overwritten between two comparisons changes no hash, so no repair overrules it.
- A base among the replaced epochs is deleted. If a promise had named it, `--check` reports it as lost until the retention has passed.

**Tests.** `no_reader_and_no_backup_gets_a_row_that_a_repair_will_overrule` and `a_backup_replaces_what_a_lone_replica_has_uploaded_once_a_repair_overrules_that` in the simulator, and `wrong_replica_spoils_backup.py`, which is a race.
