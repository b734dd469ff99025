# P51. Status missed a bucket that ignores deletions, and a restore named too early a time

**Found by** two independent tests, of backups and as a new user, by models.

**Deletions.** 61 s into a retention of 5 s, a base with a deleted row was still there, and status said `healthy`. Only `backup --to` had ever read a deletion back. Now the upload does so for each copy of a progress, and the pruning for each manifest.
That costs an idle partition one more read a second. Test: `bucket_ignores_deletions.py`.

**The time.** A restore gave its epoch the time of the last write, so a quiet cluster's backup seemed days behind. At the backup's end it now gives the time that `--check` does. Test: `restore_names_wrong_time.py`.
