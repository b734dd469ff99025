# L15. An import that was resumed after a resize missed rows

**Found by** an independent test of backups, by a model.

**How it showed.** The second run exited 0 with up to 1,289 of 400,000 rows missing, and had undone later writes.

**Cause.** Batches were cut by the present number of partitions, and their ids did not name that number. So a new batch passed for an old one with other rows.

**Fix.** Progress is kept in rows, and not in receipts (`export/import/progress.rs`). A *plan* under the file's digest fixes how keys are dealt to streams. Each batch checks and raises its stream's counter in
the transaction that writes its rows. One key always goes to one stream, which also replaces the bookkeeping that made the later of two lines win.

**Other designs,** argued and not built. Adding the number of partitions to the ids leaves the overwriting. A plan in a row with the batches' receipts still breaks once `receipt_retention_s` has passed. A row for each
batch would be 16 million rows for 2 TB.

**Elsewhere.** Runs were counted by receipts that could expire, which is gone with them. A restore to another shape carries the plan with the rows, at one epoch. An import that 0.2.0 began has no plan, and needs `--restart`.

**Tests.** `a_killed_import_goes_on…` in `imports.rs` now resizes in between, and `imports_of_one_file_side_by_side…` is new. The script is `import_resumed_after_resize.py`.

**Cost.** One row stays for each imported file, under the reserved `{lockstep/imports/`. The rows hash counts it. Each batch writes one more row, and leaves no receipt.
