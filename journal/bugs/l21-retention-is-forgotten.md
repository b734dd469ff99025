# L21. A target forgot its retention

Found by an independent test of backups, by a model. After `--stop` and `--to`, 30 days became 7. After a visit to another target, pruning followed that one's 5 s.

## The cause

Only the running plan held the retention.

## The fix

Each promise records it, and `--to` takes it from there. A target of 0.2.0 has none, so `--to` asks for `--retention` and does not guess. A new target gets 7 days, or the running backup's retention if that is longer.

## Where else

A replica that lags may follow an old plan, so it stores no promise until it has run as far as the last one's writer.

A caller of `Configuration.Change` may give 0, as the command of 0.2.0 does, and a sequencer cannot read the target. From format 18 the plan keeps the 0, and the uploader takes what the target has recorded, or 7 days if that is longer.
That is still open before `upgrade finalise`, and if the running retention is over 7 days: the API promises to keep that one, and a plan has no room for both. `api_forgets_retention.py` shows it with `CASE=long`.

## Tests

`retention_is_forgotten.py`, `api_forgets_retention.py`, and `each_target_keeps_its_own_retention`.

## Cost

A script that starts a stopped backup of 0.2.0 needs `--retention` once.
