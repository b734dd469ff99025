# H48. One start with the former pin ruined every restored or migrated folder

**Found by** an independent test of the operator's commands, by a model.

**How it showed.** The nodes started once with the cluster file from before a restore. With the right file, no replica started any more, and no sequencer joined.

**Cause.** `Record::obey` erased a charter that the file did not pin, if the folder had not run yet. That suits the empty folders of an interrupted `init`. Restored and migrated folders have not run either, but hold data.

**Fix.** A charter that continues an earlier history is never erased. Until its folder has run, another pin counts as none: the node waits, names the line that it needs, and goes on once the file has that line.
So a store from another restore cannot enter the pinned founding either. No other code erases a charter.

**Tests.** `tests/bugs/cases/old_pin_erases_charter.py`, and `another_pin_erases_only_the_charter_of_an_empty_cluster` in the node's crate.

**Cost.** None.
