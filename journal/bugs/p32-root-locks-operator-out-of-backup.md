# P32. Root's `backup --to` locked the operator out of the folder

Found by an independent test of the backup's fixes, by a model. An operator had started the backup, and root repeated the command. The operator's `--check` was then refused.

## The cause

Replicas go by the label's owner when they close the folders, and each `--to` replaces the label.

## The fix

A label that is replaced keeps its owner and mode, as far as the user may set them.

## Where else

Only root can give a file away. Any other user who repeats `--to` counts as having started the backup.

## Tests

`root_locks_operator_out_of_backup.py`.

## Cost

None.
