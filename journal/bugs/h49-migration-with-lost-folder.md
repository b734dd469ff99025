# H49. A migration could not fill a lost folder

**Found by** an independent test of the operator's commands, by a model.

**How it showed.** If the node had ever been replaced, `migrate` ignored its empty folder, and asked for one. If the new program had been started on the empty folder, `migrate` told the operator to move the host's sound folders away.

**Cause.** An empty folder has incarnation 0, so it passed for one that a replaced machine had left. And any `identity` file of the new format counted as migrated.

**Fix.** An empty folder stands for the latest incarnation, if the machine has that one's address. The address keeps out the empty mount point of the machine that was replaced.
A folder of the new format with no charter and no store counts as empty. The migration removes its few files, which the old program would refuse after going back.

**Tests.** `tests/bugs/cases/migration_with_lost_folder.py`. It also passes with `NODE=seq-0-0` and `NODE=seq-0-2`.

**Cost.** If a replaced node's former folder is empty, and on the same machine as its present one, the operator must remove it.
