# L28. A slow `backup --stop` stopped a later backup

Found by an independent test of the operator's tools, by a model. While it waited, `--to` started a backup to another target and exited 0. The first command then stopped that one.

## The cause

The command changed the plan with no condition, and set its own plan again in each round of waiting.

## The fix

`--stop`, and a `--to` that goes back, change the plan only in the version in which it still names their target. Waiting changes nothing, and ends with an error once another command has moved the backup.

## Where else

The command has no other change of the plan.

## Tests

`backup_commands_overlap.py`.

## Cost

None.
