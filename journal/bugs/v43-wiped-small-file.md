# V43. One bad sector in a small file stopped a node until its folder was emptied

**Found by** a reading of the journal, by a model. [H92](h92-bad-sector-stops-node.md) had left it.

**Cause.** `identity`, `founding`, `membership` and `era` each fit in one sector, with both their copies.

**Fix.** Each has a spare in a file of its own, which is read if the file no longer holds text (`storage/sealed.rs`). An edited file is refused as before.
The spare has the name of the file's draft, `NAME.new`. Every release removes that before it writes the file, so going back to 0.3.0 leaves no spare out of date.

Padding the two copies apart was dropped on paper: 0.3.0 refuses a padded `founding`, and reads `identity` as one copy.

**Tests.** `wiped_small_file` zeroes all four on every node. On 0.3.0 no node starts. A unit test in `sealed.rs` has the release without spares.

**Cost.** Four small files, written without a sync, and compared at each start.

**What remains.** A folder has no spares while 0.2.1 runs it. A mount over the folder's parent, which K29 also names, is unchanged.
