# H28. A timer whose keys took over 3 s to find never ran

**Found by** an independent test of procedures, by a model.

**How it showed.** A procedure that checks 1,500 wallets committed in 7 s for a client. Its timer had not run after 90 s, and was not listed as failing.

**Cause.** Each attempt had 3 s, and the next began without the keys found. An attempt that ran out of time was neither counted nor postponed.

**Fix.** Such an attempt is followed by a *patient* one, which has as long as any client's call. Each queue has at most 32 of those. If there is no room, or that one runs out of time too, the timer is postponed with the reason `timeout`.
Giving every attempt a minute was argued and dropped: timers that wait for a dead partition would fill their queue's places for that long.

**Elsewhere.** A timer that is refused at once for overload is still tried again without being listed, since it has not failed.

**Test.** `timer_never_runs.py`. **Cost.** Such a timer does its first 3 s of work twice.

**Second try.** In `looping_timers_not_listed.py`, 180 to 226 of 300 timers in endless loops showed no failure after 45 s. They had not failed: their share of the cluster runs about three such calls a second.
`lockstep timers --failing` now also lists, as `overdue`, any timer that is 20 s late for its first try. Recording that in the rows was argued and dropped, since it takes a transaction from the very share that is used up.
