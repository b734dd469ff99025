# A block of the change log lacked entries, and no gap was reported

**How it showed.** Seed 7022 on `36be77f0`: "no log has 10597904.0". A backup that read this replica would have missed a committed deposit, with no error. No release had the bug.

**Cause.** A job that appends to the log reads the older entries from the store when it runs, not when it is started. Here a job was stalled for 270 ms. Meanwhile the
pending entries passed their limit and were dropped, and a checkpoint deleted them from the store. The job then wrote a block for its whole range, with only the entries that it held in memory.
Switching recording off and on drops entries in the same way, but that block lies before the new start, and is never served.

**Fix.** A checkpoint does not delete the range that a job is appending (`Recorder::appending`). Later entries are still dropped, so a hung job holds no more than it began with.
Making the drop wait for the job would have let a hung log fill the disk.

**Test.** `entries_that_are_dropped_while_a_slow_job_appends_them_leave_no_unreported_hole`, and a planted bug that names it.

## A check that was wrong

Seed 103 on `8bc3137a` failed with "has lost changes". The replica's gap was exactly what its log had trimmed by age. The check excused a gap once the replica had counted a trim, but a crash can come
between the trim and the count. It now asks the disk, and excuses only a gap that ends within what was trimmed. Before, one counted trim excused any later gap.
