# V34. A page reads all the deleted rows before it, unpaid

**Found by** a reading of [this journal](../ranges.md), by a model.

**How it shows.** A page of one row behind 100,000 deleted ones made a cold replica read 5.7 MiB, against 41 KiB.

**Cause.** The store keeps a deletion until it merges all its layers, and no allowance counts what a scan steps over.

**Fix.** A commit with a long stretch of deletions names their range, and so does a scan that meets more deletions than rows. Compaction then writes the tables that hold those keys again, without them (`storage/state/weeding.rs`).
The same page reads 41 KiB. No outcome or fuel changes, and no format.

Those tables can be far larger than the range, so a range is weeded by chance, in proportion to the waste. On average, scans waste a 16th of the tables' size before that ends.
Until then they use up their token's share of the jobs for scans, as they did. Merging the whole family was weighed: in a store of 10 GB it costs too much to do for one queue.

**Where else.** Prefixes and a tag's first load use the same scan. Other families are not scanned by transactions, and are not weeded.

**Cost.** Compaction writes up to 16 times what is deleted in long stretches, on average. Nothing is weeded while the disk lacks room for those tables, or snapshots hold compaction up.

**Tests.** `page_behind_deleted_rows.py`, and three in `storage/src/state/tests.rs`, one of which compares a store with a map while ranges are weeded between merges and restarts.
