# H92: a bad sector stopped a node at every start

- **Found by** a study of public reports of outages, by a model, with a preloaded library. No real bad disk was used.
- **How it showed.** A replica exited at each pass of its scrub, after 32, 74 and 108 s, and never mended the table. No alert fired, since each start began the alerts' waits anew.
- **Cause.** Only `EIO` counted as damage, but a direct read gets the block layer's `ENODATA`. It was wider than that: in the logs, the change log and `registrar`, even `EIO` stopped the node. All 11 cases of the test did so on `fcd08019`.
- **Fix.** `files::is_damage` names the five errors. `files::read` gives zeros for a sector that cannot be read, and the checksums do the rest. So there is no second path for such damage.
- **A design that was not built:** to call any log with a bad sector corrupt. A power cut can leave the block that was being written unreadable, on all three members, and all would then set their logs aside. As zeros, that block is a torn write.
- **Writes.** A start puts the last block of a log back from the note of its end. It wrote a part of the block, for which the kernel must read the rest. It now writes the whole block.
- **The alert** counts changes of `process_start_time_seconds`: four in 15 minutes, or eight in six hours, since a scrub of 10 GB takes 40 minutes to return to a place.
- **Test.** `bad_sector_stops_node`, and `ops/alerts.test.yml`.
- **What remains.** `identity`, `founding`, `membership` and `era` each fit in one sector, with both their copies. If that is lost, the node stops and says to empty its folder, as it does for any such damage.

## "A table is left without parity: File exists"

A run with damage logged this five times. The scrub's thread and a requested check can both make one table's parity, and their drafts had one name. The second then gave up, with advice to repair the disk.
Each draft now has its own name. `two_threads_may_make_the_same_parity` fails without that.
