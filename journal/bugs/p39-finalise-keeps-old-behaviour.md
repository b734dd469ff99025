# P39. An update aborted by 0.2.0's rules after the epoch that `finalise` prints

**Found by** an independent [review of changed tests](../eased-tests.md), by a model.

**How it shows.** An update with a deletion and then `delete_first` aborts in format 17 (R12), and commits in format 18. Sent during `upgrade finalise`, it can still abort in the printed epoch or the next.

**Cause.** The front end widens the update's ranges by the format that its sequencer knows at intake (`widen_ranges`), and not by that of the update's epoch.

**Fix.** In format 18, a run that fails for want of the widening is stale. Its gateway then widens the update, and runs it again. So the epoch decides.

Making `finalise` wait, and print a later epoch, was dropped: a request can be queued for a minute.

**Tests.** `finalise_keeps_old_behaviour.py`. `test_rolling.py` no longer allows any lag.

**Cost.** Such an update is never answered *saved* in format 17 either.
