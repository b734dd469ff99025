# P39. An update aborts by 0.2.0's rules after the epoch that `finalise` prints

**Found by** an independent [review of changed tests](../eased-tests.md), by a model. It is open, and no fix has been tried.

**How it shows.** An update with a deletion and then `delete_first` aborts in format 17 (R12), and commits in format 18. Sent during `upgrade finalise`, it can still abort in the printed epoch or the next.

**Cause.** The front end widens the update's ranges by the format that its sequencer knows at intake (`widen_ranges`), and not by that of the update's epoch.

**Test.** `finalise_keeps_old_behaviour.py`. With a fix, `LAGS` in `test_rolling.py` can go.
