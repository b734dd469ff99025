# L47. A backup declared a gap that two replicas could have filled

**Found by** an independent test of operators' commands, by a model.

**How it showed.** A bucket refused writes for 35 s, and still answered reads. One replica had a short change log. When the bucket recovered, that replica skipped to the present at once, and none of 250 writes' epochs could be restored.

**Cause.** A replica that lacks changes gives its siblings 30 s. That time ran while they could not write either.

**Fix.** The waiting replica tries a write of its own in each round, and begins the wait again after any failure of the target.

Asking the siblings whether they have the changes would be exact. But if they have them and cannot reach the target, the backup would never go on, and it would need a timeout again.

**Cost.** Two writes and two deletions a second, only while a replica lacks the backup's position.

**What remains.** A target that takes empty objects and refuses segments for 30 s, or a link on which one segment takes that long, can still get such a gap.

**Test.** `short_log_leaves_gap.py`.
