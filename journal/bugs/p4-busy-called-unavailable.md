# P4. Busy partitions were called unavailable

**How it showed.** With every node up, requests for large rows that queued for each other were refused as `partition_unavailable` (`busy_called_unavailable.py`).

**Cause.** Two judgements took a wait of 50 ms for an outage. A replica that had completed no epoch for that long reported its stuck locks as stopped, and the gateway blamed a partition
without looking whether any was down. And a dispatcher counted a replica as unavailable if it had admitted no slice for that long, as one does whose task queue is full.

**Fix.** A gateway blames an outage for a stuck lock only while some partition is unavailable, and otherwise says `hot_key` (`gateway/admission.rs`). A replica whose queue is full, and which
has finished a task within the last second, tells its dispatcher that it is busy. Its partition then counts as behind, and callers hear `overloaded`.

During a real outage, a key that is only backlogged can still be put down to that outage. Telling the two apart would mean following each wait from partition to partition.

**Tests.** The two stories of `crates/sim/tests/reasons.rs`. Each fails without its half of the fix.

**Cost.** One more message, every 15 ms while a replica's queue is full.

## `no_leader` stood for four things

A request that timed out after under 100 ms in line, one that had lain unread, and one whose date was far ahead were all told `no_leader`, with every leader in place. After a longer wait in line
the answer was `overloaded`, even if the gate had only failed to reply. A call that discovers its keys was told `stale` after any earlier run, even one that had only needed a larger allowance.

Now a request that ends in line is told what its partitions or gates have reported (`Admission::reason_for_line`), and `stale` needs a run that found its keys changed. If nothing is known to have
held it up, it gets the new code `late`. A date gets `date_ahead`. Clients treat both as they did `no_leader`, and try another sequencer.
The test is `a_call_that_times_out_in_line_is_told_of_an_overload_only_if_there_is_one`.
