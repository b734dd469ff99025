# L28. A slow `backup --stop` stopped a later backup

Found by an independent test of the operator's tools, by a model. While it waited, `--to` started a backup to another target and exited 0. The first command then stopped that one.

## The cause

The command changed the plan with no condition, and set its own plan again in each round of waiting.

## The fix

`--stop`, and a `--to` that goes back, change the plan only in the version in which it still names their target. Waiting changes nothing, and ends with an error once another command has moved the backup.

## Where else

The command has no other change of the plan. A later test found that a backup which was started again on the same target passed for the old one. So the configuration shows when a backup was started,
and the command compares that too.

## Tests

`backup_commands_overlap.py` and `stop_hits_restarted_backup.py`.

## Cost

None.
