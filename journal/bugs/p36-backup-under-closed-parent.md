# P36. `backup --to` refused a folder whose parent cannot be listed

Found by an independent test of the operator's tools, by a model. Root had made the folder for the nodes' user, in a parent of mode 711. The command said "Permission denied".

**Cause.** It opened the parent to sync it, even when it had created nothing.

**Fix.** It leaves the parent of an existing folder alone, as `files::create_dir` does for the other commands.

**Tests.** `backup_under_closed_parent.py`.

**Cost.** None.
