# R27. A retention of receipts biased rolls

**Found by** an independent test of the core, by a model.

**How it showed.** With `receipt_retention_s = 1`, a coin toss under chosen ids gave 37,108 zeros and 31,294 ones.

**Cause.** A chosen id's seed includes the horizon of receipts, so that an id which runs again rolls anew. A roll that needed a second run was drawn again whenever the horizon moved in between.

**Fix.** From format 18, a run that has rolled and must be repeated tells its horizon, and the gateway puts that in the later copies. Moving the horizon less often would only have made the bias smaller.

**Elsewhere.** A run that passes its allowance had the same fault. A request that is refused, and sent again by its caller, can still roll anew, but has shown nobody its roll.

**Tests.** `retention_changes_rolls.py`, and `crates/model/tests/rolls.rs`.

**Cost.** A few bytes in such a copy.
