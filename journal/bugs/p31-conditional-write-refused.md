# P31. No backup started on an S3 server that refuses conditional writes with 400

Found by an independent test of the backup's fixes, by a model. The mock answered `400 NotImplemented`. 0.2.0 backs up there.

## The cause

The fix for L23 fell back to a plain write only on the status 501.

## The fix

It falls back on the code `NotImplemented` too.

## Where else

No other request has a condition.

## Tests

`conditional_write_refused.py`.

## Cost

None.
