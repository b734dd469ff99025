# L13. A resize deleted the folders of a live partition, or dropped a live lane from the cluster file

**Found by** an independent test of changes of lanes, by a model.

**How it showed.** A `resize --dir` was paused at its last step, and another then added a partition. The first went on, deleted that partition's three folders, and exited 0.
With no pause, one of two commands that started together saved an old list of nodes, and `up` stopped the lane that the other had added.

**Cause.** The only exclusion was the resize's turn, which lapses after four seconds and was given up before the folders were deleted. The command compared the present cluster file with a
configuration from before its pause, or the present configuration with a file from before its turn.

**Fix.** Each edit takes a file lock, which does not lapse. Under it the command reads the file, and commits a version of the configuration, which unlike a read cannot be stale.
A resize without `--dir` takes no such lock. So the command also locks each folder that it means to delete, confirms the configuration once more, and lists again whatever is needed after all.
It takes its turn only if the cluster has the size and the era that the plan was made for.

One lock for the whole command was dropped, since `--cancel` must be able to stop a running resize.

**Where else.**

| Place | Finding |
|---|---|
| a resize that fails after a pause | cancelled whichever resize ran by then. It cancels only its own |
| `resize --dir` beside nodes that had joined on other machines | claimed their names for empty folders. It claims only joining names |
| `up` | could save its copy of the file over a resize's. It takes the lock, and compares |
| `join`, `replace` | ran in the folder of an unfinished restore, which the next restore empties. They refuse, as `node` does |
| `certs --new-ca` | read `ca.pem` before its lock, so two at once lost a CA. It reads under the lock |
| `restore`, `migrate` | lock the folder before they judge its contents, and keep the lock. Not changed |

These were found by reading, and have no tests of their own.

**Tests.** `paused_resize_deletes_rows.py`, `two_resizes_drop_a_lane.py`, and `a_resize_that_was_held_up_deletes_no_folder_that_is_needed_again` in `rivals.rs`.

**Cost.** A few more versions of the configuration for each resize. A command that is paused in an edit holds up other edits of that folder until it goes on or is ended.
