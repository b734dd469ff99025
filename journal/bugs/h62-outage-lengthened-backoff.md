# H62. An outage put off a timer's first retry by minutes

**Found by** an independent test of the core, by a model.

**How it showed.** After an outage of 45 s, a timer's first abort put it off by 128 s, and not by 1 s.

**Cause.** Refusals and aborts raised one count, from which the wait follows.

**Fix.** From format 18, the count begins again when the failure's code changes.

**Elsewhere.** No other wait follows from that count.

**Tests.** `outage_lengthens_timer_backoff.py`.

**Cost.** A timer that fails in two ways by turns is tried every second, within its share.
