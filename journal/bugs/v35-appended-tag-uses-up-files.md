# V35. A tag that was only appended to used up the open files

**Found by** an independent test of the core, by a model.

**How it showed.** With 128 open files and a checkpoint each second, all three replicas stopped at 42 MB of rows, and two did again after a restart. With default settings, open files rose from 44 to 313 in 30 minutes.

**Cause.** A commit's table of 256 KiB or more that overlaps nothing joins an old layer. Merges began only for many layers or for dead rows, never for many tables.

**Fix.** When it has nothing to merge, compaction makes one table of small neighbours, in any run of over 40 (`storage/state/splicing.rs`). That also mends a store that has many already.
Raising the size from which a table may join was dropped on paper: the chunks of a state transfer would then be merged again and again.

**Where else.** It holds for every family, so for receipts and large values too. Tables are not spliced while the disk has no room for one more.

**Tests.** `appended_tag_uses_up_files.py`, and two in `storage/src/state/tests.rs`.

**Cost.** Such rows are written once more, or a few times in a very large store. So are a state transfer's, if its chunks are under a quarter of a table.
