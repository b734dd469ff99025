# V26. One token's timers delay others'

**Found by** an independent test of roles, by a model.

**How it showed.** 400,000 timers of a revoked token made another token's timers 10 to 20 s late.

**Cause.** A queue is swept in order of time, a timer does not record who set it, and all timers run as one tenant.

**Not fixed,** and no fix has been tried. It needs the token in the timer's entry, and a sweep that takes tokens in turn.

**Test.** `timer_flood.py` is the expected failure.
