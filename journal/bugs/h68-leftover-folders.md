# H68. A removed node's folder stopped a later growth

**Found by** independent tests of the core and of the operator's commands, by models.

**How it showed.** `resize --dir --lanes 2` failed every time, on the folders of a lane that an earlier resize had removed, once their ports had changed.

**Cause.** The command deleted only the folders of nodes that it had itself taken out of the cluster file. If it was killed in between, no later run knew of them.
A folder that [stayed for a migration's sake](p21-resize-deletes-way-back.md) also kept its live files.

**Fix.** The command looks for the folders of all nodes that the file does not list, before it adds nodes and when it ends. It locks them, has the cluster confirm its configuration, and erases those that are not needed.
Of a folder that holds `format-N`, only that and the identity stay.

**That fix caused two bugs,** which an independent test of it found, by a model. Neither was released.

- It lost data. Every later resize erased a kept folder again, through the link at its `data`, even after the operator had given that volume to a serving replica.
- It took an empty folder that had been prepared for a new node for a leftover. A link was deleted, so the log lay on the wrong disk, and a mount point failed the command.

**Second try,** in `resize/erase.rs`. Only a folder with the node's own identity file is erased, that file last, and not if a link of another node leads into it. A folder that is a link or a mount point is emptied and stays.
Nothing says whose a volume at `data` is, so nothing on it is deleted. A link to a store is removed, with a note, unless a migration's way back needs it. If a store remains, adding that node again fails and says what to do.
Erasing a volume only once was rejected: after a killed command, the first time too can come when the volume has another owner.

**Third try.** A folder that was a link to one beside it was never erased, since its own target passed for another node. The next growth was then refused. `resize_with_volumes.py` shows it with `CASE=neighbour`.

**Where else.** Partitions go through the same code.

**Tests.** `growth_after_killed_shrink.py` and `kept_folder_blocks_growth.py`. For the second try: `resize_erases_through_old_link.py`, `resize_erases_prepared_folder.py` and `resize_with_volumes.py`.

**Cost.** A resize waits 15 s for such a folder if it is in use, or is another cluster's, and then leaves it alone. The operator clears a removed node's `data` volume.
