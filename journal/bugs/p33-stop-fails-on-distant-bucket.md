# P33. `backup --stop` failed on a slow but sound target

Found by an independent test of the backup's fixes, by a model. At half a second for each request, the command exited with 1 and blamed partition 0. 0.2.0 confirms in 14 s.

## The cause

An audit and the command's own survey, of some twenty requests in a row each, had to fit into 20 s.

## The fix

After those 20 s, the command waits four times as long again as its last survey took, unless that failed.

## Where else

`--to` waits for as long as bytes arrive. A target on which one survey takes over 20 s still fails `--stop`.

## Tests

`stop_fails_on_distant_bucket.py`.

## Cost

`--stop` waits longer for a slow target while a partition is down.
