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

**Still open.** The locks of stuck transactions stay in memory, so very many of them fill the share for tasks. A dead partition with a backlog that cannot be copied forward still fills the logs.
Neither was attempted. The filters have a greatest size, so they err more beyond 10,000 stuck keys.
