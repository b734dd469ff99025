# H57. A full target was never pruned

Found by an independent test of the backup's fixes, by a model. A bucket reached its quota. Most of it passed the retention, but nothing was deleted, and the backup stood still. 0.2.0 catches up.

## The cause

The fix for L22 deletes nothing until a promise has withdrawn it, and a full target takes no promise.

## The fix

Targets mark the errors that mean that they are full. If one refuses a withdrawal so, the audit deletes what that withdraws, and stores it then. `--to` goes on if a full target refuses to renew its label, so the retention can be shortened.
Deleting only the spare promises was not taken: a quota can be overshot by far more than they hold.

## Where else

A folder is full on `ENOSPC` and `EDQUOT`. An S3 server is full if it answers 507, `QuotaExceeded` or "storage cap exceeded". Only `QuotaExceeded` was tested. A server with other words for it must be given room by hand.

## Tests

`full_target_is_never_pruned.py`.

## Cost

Between the deletion and the promise, `--check` reports the expired objects as missing.
