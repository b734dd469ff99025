# P21. A resize deleted the old data that a migration had kept

**Found by** an independent test of the operator's commands, by a model.

**How it showed.** After a migration, `resize --dir --lanes 1` deleted three folders with their `format-13`, so there was no going back. The old program also refused the edited cluster file.

**Cause.** A removed node's folder was deleted whole, and nothing kept the cluster file.

**Fix.** A folder that holds `format-N` stays, [without its live files](h68-leftover-folders.md), and the command says so. Before `resize --dir` or `join` first edits the cluster file beside such data, it keeps a copy, which the guide's script puts back.

**Where else.** `restore` refuses a folder that is not empty. A node that sets its data aside leaves `format-N` alone.

**Test.** `resize_deletes_the_way_back.py`.

**Cost.** The operator deletes such a folder by hand.
