# L24. `backup --stop` gave up after a second, and exited 0

Found by an independent test of backups, by a model. S3 answered 503 for eight seconds, and the backup lacked the last confirmed write.

## The cause

The wait ended at the target's first error, and any failure was only a warning.

## The fix

`--stop` and `--to` poll through the target's errors. If the last changes have not arrived after 20 s, `--stop` still stops, says why, and exits with 1.

## Where else

`--to` could wait for ever: [H31](h31-too-small-target.md).

## Tests

`stop_gives_up_at_once.py`, and the end of `each_target_keeps_its_own_retention`.

## Cost

A script that stops a failing backup sees exit code 1.
