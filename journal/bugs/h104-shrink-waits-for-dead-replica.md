# H104. A shrink waits 4,000 epochs for a dead replica

**Open.** Found by [an independent test](../independent-tests.md#the-last-fixes-of-021), by a model, and traced by a later one.

**How it shows.** In `shrink_waits_for_dead_replica.py` all slots move, and the partition is still retiring after a minute. Under load it took over 30 s more than without the fault. An idle cluster cuts 11 epochs a second, so it should take six minutes.

**Cause, by reading.** A partition retires once its sent logs are empty (`running/wishes.rs`). The watermark spares a dead replica for `replay_epochs` (`dispatch/watermarks.rs`), and the reclaim for retirement asks with `needed: Epoch(0)`, which does not end that wait. No fix was tried.
