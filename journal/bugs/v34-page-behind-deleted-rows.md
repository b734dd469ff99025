# V34. A page reads all the deleted rows before it, unpaid

**Open.**

**Found by** a reading of [this journal](../ranges.md), by a model.

**How it shows.** A page of one row behind 100,000 deleted ones made a cold replica read 5.7 MiB, against 41 KiB.

**Cause.** The store keeps a deletion until it merges all its layers, and no allowance counts what a scan steps over.

**Tries.** None. The store would need to merge one range of keys through all its layers.

**Test.** `page_behind_deleted_rows.py`.
