# H3. Stuck keys spread until every partition had stopped

**How it showed.** While one partition was down, healthy ones stopped too: after one transaction on 500 players (`stuck_spread.py`), under look-ups of an *unknown* id (`lookups_fill_tasks.py`),
and under reads behind a deposit that had aborted (`aborted_deposit_hides_queue.py`).

**Cause.** A request is kept out of the log only if a replica has reported what it would wait for. The report was made from the keys that stuck tasks *declared* as written, and named 256 tags at most.
So it missed the further tags, the locks on ids, and a task that kept a lock but no longer listed its key. Whatever it missed was admitted, queued, and held its other keys.

**Fix.** The report is now made from the locks that stuck tasks have claimed, of every kind (`executor/schedule/stuck.rs`). That also showed a fourth case: a change to a price list queued behind a stuck *reader*,
and so stopped all later readers. Read locks are now reported too, and keep out only writers.

The first 256 of each kind are listed, and the rest go into a Bloom filter (`model/fingerprints.rs`). That can refuse too much, but never too little. While epochs still complete, only the longest queues are reported, as before.

At first a stuck key stood for its whole tag, and one filter refused one innocent tag in 20,000 for the whole outage. The report now holds the claims themselves, on keys, tags and ids, and the gateway applies the lock table's rules
to them (`StuckLocks::stops`). A request is kept out only if its tag is in one filter and a conflicting claim in another, so their errors multiply. That also keeps out the writer of a prefix under which a stuck task reads a key.

**Tests.** The stories of `crates/sim/tests/spread.rs`.

**Cost.** Three bytes for each further stuck claim and tag, up to 128 KiB, in every acknowledgement of a replica and every status broadcast of its lane. A gateway decodes the keys of each request that names a stuck tag.

**Very many locks.** The locks of stuck transactions stay in memory. With the least budget, nine transactions on 4,000 keys that were admitted before a death was noticed stopped a healthy partition for the whole outage.
What can get stuck is now bounded at admission. A transaction across partitions on more than about 20 keys passes a gate for locks at each of its partitions, which lets through an eighth of the share for tasks in the 200 ms
that a death can go unnoticed. Once stuck locks take a quarter of the share, such transactions are kept out. In the story, that alone leaves 1.9 MB stuck and not 17. The cost is a limit on those transactions: about a million keys a second
for each partition that they name, and 60,000 with the least budget.

That limit refused an honest load on a healthy cluster: with the least budget, 100 requests a second on 1,000 keys each, which is less than the `swaps` mix. A request that has run holds no locks, so the gateways now share
another eighth as windows for wide requests in flight, and pace only those that do not fit (`wide_transactions_that_are_answered_promptly_…`). A death can thus leave a quarter of the share stuck. Over slow links a window is soon full, and the limit still applies.

**A large backlog.** A partition with one replica cannot move its watermark, and its slices could grow to three times what can be copied forward, which then filled the logs. It is now throttled before that.

**Still open.**

- Wide transactions are refused beside very many stuck locks, and the filters, which have a greatest size, err more beyond 10,000 stuck keys. Moving the locks to disk was designed and given up: sums, renewals,
  the cache and restarts all read the lock table. Narrow and local transactions are not paced by their locks, and a sequencer paces by its own budget, not by the replicas'.
- A partition or lane that dies in a burst of writes can leave a backlog that cannot be copied forward. Bounding the slices of healthy partitions as tightly would refuse checkout beside a bulk load, which was [H7](h7-bulk-load.md).
  A copy-forward in pieces would need no spare room, and was not built.
