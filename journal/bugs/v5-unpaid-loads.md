# V5. Reads from disk were charged to nobody

**How it showed.** On a disk that takes half a millisecond a read, a read-only token failed 87% of checkout with two reads a second, each of 4,096 absent keys (`tests/bugs/cold_reads.py`).
A few dozen scans over deleted rows stopped all trades on cold wallets for seconds (`tombstone_scans.py`). And a prefix beside 4,095 absent keys took quadratic time.

**Cause.** All tokens' loads shared one queue and one budget of bytes, and their wait slowed the partition's gate for everyone. No allowance can pay for a load, since replicas differ in what is cold.
In the workspace, each absent key was inserted before all the rows of the prefix.

**Fix.**
- Each token's light and heavy requests have their own queues, one for scans and one for other loads (`executor/src/schedule/loads.rs`). A queue takes at most as many jobs and bytes as it leaves free,
  and has a few bytes of its own. The driver has a thread for each job, so no job waits behind another's.
- A task waits only for its own token's loads. Otherwise a token could put another's wallet at the back of its own queue, by naming the same tag.
- A replica reports a token whose queue has not been empty for 100 ms. If no replica of the partition is better off, gateways throttle that token there, and then refuse it. The gate no longer slows down for the disk.
- An absent key within a declared prefix takes no place in the workspace.

**Tests.** `checkout_does_not_wait_for_the_loads_of_another_token_which_is_held_back_instead`, the unit tests in `loads.rs`, and `absent_keys_within_a_prefix_take_no_cells_and_keep_their_rights`.
`tombstone_scans.py` now slows the disk and holds off compaction, or a quick machine hides the bug. It then fails 12% of checkout on `7b5c920`. It was already clear just before this fix.

**What it uncovered.** Beside a drop, three trades in four then waited up to 49 ms, where a story allows 50. The replica's turns followed each other without a gap, but each emptied its queue, so it
reported no wait and the gate never slowed. The wait for loads had hidden that. A replica now counts as idle only after a gap, and reports the two turns that new work must wait for (`running/pace.rs`,
and its test `turns_without_a_gap…`). Over 32 seeds of `a_refusal_is_prompt…`, the usual figure fell from 46 ms to 29 and the worst from 50 to 45, and the drop ran as fast.

**Cost.** A token that is alone gets half of the bytes for loads. A replica may start 32 threads for loads and 8 for scans, where it had 8 and 4. A token that outruns the disk is stopped and let go by turns,
where the gate used to slow smoothly. Two tokens that want one cold row at the same moment both load it.

**What a token can still do.** It holds the locks of the keys that it names while its own loads run. And it may put some 200 ms of requests in the log before the gateways hear of its queue.

## The processor time of loads

**How it showed.** With that fix, checkout beside `cold_reads.py` no longer failed, but on four cores its median rose from 8 ms to 39, and to 790 ms when other programs used those cores too.

**Cause.** A load takes about 100 µs of processor time, and the token had 16 threads on each replica, each as entitled to a core as the thread that executes. That thread spent most of its time waiting for one.
And it attempted a read again after each job of its loads, looking at all 4,096 keys each time.

**Fix.** While a token has more than 64 loads outstanding, they run on threads of low priority (`Urgency::Bulk`). A task with that many is attempted again only once they are all in. The median is now 14 ms, and the reads get through no slower.

**Tests.** `a_payers_loads_yield_the_processor_only_while_they_are_many` and `a_read_of_many_cold_keys_is_attempted_again_only_once`.

**Cost.** Up to 32 more threads. On a machine with no processor time to spare, a token with many loads is held back sooner.
