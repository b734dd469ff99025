# L34: a repeated restore deleted node folders that had been put back

- **Found by** an independent test of the operator tools, by a model. 0.2.0 has it too.
- **How it showed.** The operator interrupted a restore and put the old folders back. A node said to run the restore again, which deleted them and exited 0.
- **Cause.** The file `restoring` licensed emptying each folder that it named, whatever that held by then.
- **Fix.** A restore neither empties nor fills a folder on which a core has run, whose record is unreadable, or that was migrated. That holds for the cleanup after a failure too. The refusal of a node says how to give a restore up.
- **Test.** `stale_mark_erases_folders`.
- **Elsewhere, by reading.** `migrate` keeps its marks inside each folder, compares the old data before it switches, and keeps it. `resize --dir` checks the identity of a folder, and asks the cluster. `up`, `join` and `replace` delete no folder.
- **What remains.** The folders of another restore, which have never run, look like those of the unfinished one.
