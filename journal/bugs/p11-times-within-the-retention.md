# P11. Times within the retention were refused, and a sound backup was called incomplete

Found by an independent test of backups, by a model. A time shortly before a gap could not be restored, nor the first time that `--check` printed. And a check beside a pruning failed.

## The cause

The time that a partition had reached was only in its progress, which a gap overwrote. The first time left out the segments between the bases. The check read from one listing.

## The fix

A segment's name has the time that its end had reached. `--check` and `--at` take a span's times from one function. After a failure the check takes stock again, and goes on if a promise has withdrawn a base meanwhile.

## Where else

`--check` printed one range and its gaps, without saying where each gap ends. It prints the spans.

## Tests

`restore_time_before_gap.py`, `first_time_is_not_restorable.py` and `check_races_pruning.py`. The simulator's ledger restores both ends of every span.

## Cost

None. A gap that 0.2.0 left has lost its time, so that span ends at its last transaction.

**A further race** failed `a_backup_to_s3_goes_on…` once on a busy machine: `--check` called a shape missing. By reading, the pruning had deleted it between the listing and the read. A missing shape from before the first base is no longer a flaw. No test forces that race.
