# L34: a repeated restore deleted node folders that had been put back

- **Found by** an independent test of the operator tools, by a model. 0.2.0 has it too.
- **How it showed.** The operator interrupted a restore and put the old folders back. A node said to run the restore again, which deleted them and exited 0.
- **Cause.** The file `restoring` licensed emptying each folder that it named, whatever that held by then.
- **Fix.** A restore neither empties nor fills a folder on which a core has run, whose record is unreadable, or that was migrated. That holds for the cleanup after a failure too. The refusal of a node says how to give a restore up.
- **Test.** `stale_mark_erases_folders`.
- **Elsewhere, by reading.** `migrate` keeps its marks inside each folder, compares the old data before it switches, and keeps it. `resize --dir` checks the identity of a folder, and asks the cluster. `up`, `join` and `replace` delete no folder.
- **Another restore's folders,** which have never run, at first still looked like those of the unfinished one. The mark now names its founding before any folder gets a charter, and a folder with another charter is refused.
  An earlier version's mark names none, so its filled folders are refused too: that loses nothing, and the message says what to do. `no_damaged_missing_or_foreign_object_goes_unnoticed` wrote such a mark by hand, and now tries all three kinds.
- **Addresses.** A restored folder recorded none until its first start, so a copy from before that could not tell that it had moved. `restore` now records them, as `migrate` does. The same test checks it.
- **A volume at `data`.** An independent test, by a model, mounted another cluster's store at a node's `data` while a restore ran, and after one was killed. The cleanup and the next restore deleted it, 5 times of 5, since the charter that licensed that lay outside the volume.
  A store is now deleted only if it holds `restoring-FOUNDING`, which the restore writes before it and removes at the end. Noting the inode in the outer mark was not built: the roots of two volumes often share one, and a device's number can change at a boot. The same test checks it.
