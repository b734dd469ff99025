# V27. A caller pays only for the rolls that win

**Found by** an independent test of roles, by a model.

**How it showed.** By declaring only the best prize's key, a caller got that prize in all 31 boxes that it paid for.

**Cause.** Any other roll touches an undeclared key, and the abort undoes the payment.

**Not fixed,** and no fix has been tried. One idea: an undeclared key that is touched after a roll makes the run stale, as with `discover`, since the next run rolls the same.

**Test.** `free_rolls.py` is the expected failure.
