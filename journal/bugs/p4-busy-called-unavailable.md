# P4. Busy partitions were called unavailable

**How it showed.** With every node up, requests for large rows that queued for each other were refused as `partition_unavailable` (`busy_called_unavailable.py`).

**Cause.** Two judgements took a wait of 50 ms for an outage. A replica that had completed no epoch for that long reported its stuck locks as stopped, and the gateway blamed a partition
without looking whether any was down. And a dispatcher counted a replica as unavailable if it had admitted no slice for that long, as one does whose task queue is full.

**Fix.** A gateway blames an outage for a stuck lock only while some partition is unavailable, and otherwise says `hot_key` (`gateway/admission.rs`). A replica whose queue is full, and which
has finished a task within the last second, tells its dispatcher that it is busy. Its partition then counts as behind, and callers hear `overloaded`.

During a real outage, a key that is only backlogged can still be put down to that outage. Telling the two apart would mean following each wait from partition to partition.

**Tests.** The two stories of `crates/sim/tests/reasons.rs`. Each fails without its half of the fix.

**Cost.** One more message, every 15 ms while a replica's queue is full.
