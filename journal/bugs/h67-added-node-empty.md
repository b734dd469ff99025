# H67. An added node on an empty folder reached nobody, once all founders had been replaced

**Found by** an independent test of the operator's commands, by a model.

**How it showed.** A sequencer said for ever that its lane had been removed, and a replica that no dispatcher was in touch.

**Cause.** `join` saved a cluster file with the founders' first addresses. It [corrected the first lane](l14-stray-join.md) only in memory, so the addresses were lost with the folder.

**Fix.** `join` writes them into the file, in the edit that lists the node.

**Where else.** A node that was stopped before its join was accepted had the same file. `replace` runs only with a file that has a right address.

**Test.** `added_node_empty_after_replacements.py`, also with `CASE=partitions`.

**Cost.** None. Like any cluster file, this one must be brought up to date if all that it lists is replaced later. Running the same `join` again does that.
