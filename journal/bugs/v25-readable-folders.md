# V25. Every user of the machine could read a secure cluster's rows and secret

**Found by** an independent test of access control, by a model.

**How it showed.** After `up --secure` under the usual umask, anyone could read the stores, the logs and the file `founding`, which has the cluster's secret.

**Cause.** Folders and files were made by the umask. Only the systemd unit and the Debian package closed their folder.

**Fix.** `Folder::open`, through which nodes, `restore`, `join`, `replace` and `migrate` get a node's folder, closes it and its `data`, which may be a link. A new one gets mode 700.
One in use keeps its group's rights, so that an operator's tools go on working. A new folder for `up`'s logs gets mode 700 too.

**Elsewhere.** `backup --to` closed a folder that it made, but not one that was there. The replicas close the backup's own folders within it, old ones too. They leave the target itself alone, since it may hold other things.
They also leave all as it is if the label belongs to another ordinary user: that operator's commands read the backup, so the target's own mode must protect it. An export goes to standard output, and temporary files have no name.

**Not chosen:** a umask of 077 for the whole program. It would also close the cluster file and `ca.pem`, which other users need, and would mend no old folder.

**Cost.** Eight `stat` calls for each object that is written to a folder. A user outside the nodes' group cannot run `--check` on a backup that another has started.

**Tests.** `readable_folders.py`, and `modes::folders_and_backups_are_closed_to_other_users_even_if_they_were_open`. Both judge by modes, and do not switch user.

## After a migration

An independent test of the operator's tools found that `migrate` moved the new secret into a folder that stayed open until its node started. It closes that first, and the guide's script for going back
makes a closed folder too. `migration_leaves_secret_readable.py` shows it.
