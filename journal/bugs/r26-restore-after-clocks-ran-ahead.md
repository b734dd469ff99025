# R26. A restore to a time left out earlier writes, after all clocks had been ahead

Suspected from reading the code, and confirmed by a model. A step of all clocks under a running cluster does no harm, since sequencers ignore it. But all machines booted with clocks an hour ahead, and
`restore --at` a later time exited 0 with 1 of the 51 rows that were confirmed by then.

## The cause

`--at` goes by the time that procedures saw. That never goes back, so it stays ahead of the true time for many hours.

## The fix

A past time is refused while the backup's end lies over 10 s in the future of the restoring machine. The error names the epoch that the cluster's time gives.

## What remains

Once the true time has passed the backup's end, the step looks like an outage, and `--at` goes by the cluster's time in silence. The uploader's own clock cannot mark the stretch, since one wrong machine would then
make sound times unrestorable. The epochs would have to carry the majority's reading beside their own time.

## Tests

`restore_after_clocks_ran_ahead.py`. With `CASE=later` it shows what remains.

## Cost

A machine whose clock is behind needs `--at EPOCH` to restore from a running backup.
