# R11. A restore passed for a time that the backup never reached

Found by an independent test of backups, by a model. After a stuck shrink, or a step of one replica's clock, `--at TIME` exited 0 with 1 of 51 rows.

## The cause

The last time came from the partitions of the last shape, wherever the last epoch was. It was also the greatest that an uploader's clock had ever shown, since epochs without work told a replica no time.

## The fix

A span's times come from its own epochs. Dispatchers tell replicas the time of an epoch beside their watermarks, and the upload has no wall clock any more.
Pacing the last transaction's time by log time was rejected: it is wrong while the wall time stands still.

## Where else

The ledger found a time that was claimed on one idle partition's word, and taken back by another's gap. A progress counts only as far as all partitions agree.

## Tests

`time_past_a_stuck_shrink.py`, `clock_step_fakes_the_end.py`, and `an_idle_backup_reaches_the_present_time`.

## Cost

One small message with each round of watermarks, while a backup runs. It needs format 18: until `upgrade finalise`, an idle cluster's backup ends at the time of its last request. A time that 0.2.0 has stored is still believed.
