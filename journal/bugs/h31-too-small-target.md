# H31. `backup --to` waited in silence for a target that refused bases

Found by an independent test of backups, by a model. The target took segments and refused pages, so neither it nor the earlier target could restore new writes.

## The cause

Only the replica with the turn knew of the failure, and the command needed all three to report one. Segments counted as progress.

## The fix

A progress carries its writer's failure to store a base or a promise, so the siblings, status and the command all report it.

## Where else

A replica that could take no snapshot was silent too. It reports that after 30 s, if a restore needs the base. And with a partition down, the others' uploads kept the command waiting: only those of the partitions that it waits for count.

## Tests

`too_small_target_is_kept.py`.

## Cost

None.
