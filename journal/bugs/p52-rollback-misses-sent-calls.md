# P52. The repair of a bad deploy misses its sent calls

**Open.** Found by a new user's trial, by a model.

**How it shows.** In `rollback_misses_sent_calls.py` Ann pays 30, and the bad version sends Bob 300 after a hold. The runbook's list of changed rows has only Ann's wallet. Bob gets 300 after the roll-back, in a call of the good version.

**Cause.** The feed does not say what a transaction sent, and a sent call runs in the current version.

**A fix, not tried.** The runbook has the operator disable the sent procedures, roll back, and cancel or correct the calls whose position lies between the two. `rollback` says how many are pending.
