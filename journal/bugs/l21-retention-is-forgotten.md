# L21. A target forgot its retention

Found by an independent test of backups, by a model. After `--stop` and `--to`, 30 days became 7. After a visit to another target, pruning followed that one's 5 s.

## The cause

Only the running plan held the retention.

## The fix

Each promise records it, and `--to` takes it from there. A target of 0.2.0 has none, so `--to` asks for `--retention` and does not guess. A new target gets 7 days, or the running backup's retention if that is longer.

## Where else

A replica that lags may follow an old plan, so it stores no promise until it has run as far as the last one's writer.

A caller of `Configuration.Change` may give 0, as the command of 0.2.0 does, and a sequencer cannot read the target. The plan then marks its retention as *inherited*, and the uploader takes the longer of that and the target's.
If an older backup there has recorded none, nothing is pruned, and status asks for `--retention`.

| Where the mark is | Verdict |
|---|---|
| a retention of 0 | it loses the running retention, which the API promises to keep, and 0.2.0 would prune everything |
| a new field | it has to wait for `upgrade finalise`. Refusing 0 until then would break the command of 0.2.0 |
| the milliseconds of the plan's start | it misreads one plan of 0.2.0 in a thousand |
| **the retention counts down from the largest number** | chosen. 0.2.0 reads over a hundred years, and deletes nothing |

## Tests

`retention_is_forgotten.py`, `api_forgets_retention.py`, and `each_target_keeps_its_own_retention`.

## Cost

A script that starts a stopped backup of 0.2.0 needs `--retention` once.
After going back to 0.2.0 with an inherited retention, nothing is pruned until one is given.

## A move that fails

An independent test of these fixes, by a model, found that a `--to` which failed and went back cut an inherited 30 days to 7. It sent back the least retention that the configuration shows, which then counted as chosen.

The API's plan has the field `inherited`, so a plan that is read and sent back stays the same. Sending 0 was rejected, since the earlier target would take the failed plan's retention. So was reading that target, which may be down.
A sequencer of 0.2.0 ignores the field. `failed_move_shortens_retention.py` shows the bug.
