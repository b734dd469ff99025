# H68. A removed node's folder stopped a later growth

**Found by** independent tests of the core and of the operator's commands, by models.

**How it showed.** `resize --dir --lanes 2` failed every time, on the folders of a lane that an earlier resize had removed, once their ports had changed.

**Cause.** The command deleted only the folders of nodes that it had itself taken out of the cluster file. If it was killed in between, no later run knew of them.
A folder that [stayed for a migration's sake](p21-resize-deletes-way-back.md) also kept its live files.

**Fix.** The command looks for the folders of all nodes that the file does not list, before it adds nodes and when it ends. It locks them, has the cluster confirm its configuration, and erases those that are not needed.
Of a folder that holds `format-N`, only that and the identity stay.

**Where else.** Partitions go through the same code.

**Tests.** `growth_after_killed_shrink.py` and `kept_folder_blocks_growth.py`.

**Cost.** A resize waits 15 s for such a folder if it is in use, or is another cluster's, and then leaves it alone.
