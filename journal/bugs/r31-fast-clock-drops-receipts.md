# R31. One fast clock drops receipts early

**Found by** a check of the guides' [contradictions and unsafe defaults](../contradictions.md), by a model.

**How it showed.** With `receipt_retention_s = 120`, and one sequencer's monotonic clock running ten times too fast, an order was paid again after 16 s.

**Cause.** Log time advances by the epoch leader's clock alone. By reading, the retention of backups and change logs shrinks alike.

**Fix.** The leader compares its monotonic clock with the wall clocks that the members report anyway, over windows of 5 s. If most of them gain under 98% as much in two windows running, log time advances at their rate.
That covers all three retentions. Advancing log time by the agreed wall time was argued and dropped, since it would then stand still whenever the clocks are set back, and deadlines count on it.

**What it broke.** An independent test, by a model, set the wall clocks back every second. Log time slowed down, and a write ran 40 s after it was sent (`set_back_clocks_stop_deadlines.py`). A clock that goes back now voids its comparisons.
Wall clocks that only ran slow did the same (`CASE=drift`). A member's gain is now at least the intervals of its broadcasts, which its monotonic clock times.
A further test found that hot keys cause broadcasts out of turn, which hid a fast clock (`hot_keys_hide_fast_clock.py`). Only those that report no trouble count now. So by reading, wall clocks that run slower than their monotonic ones still slow log time while trouble lasts.

**What remains.** The first 10 s of the fast clock pass uncorrected, which the 20 s by which a receipt outlives its retention cover. A clock that is under 2% fast is believed. So is a fast clock beside a member that has been down throughout:
nothing can tell that from a slow clock on the other.

**Tests.** `fast_clock_drops_receipts.py`, and the unit test of `clock_rate.rs`.

**Cost.** If the delay of most members' messages grows for 10 s on end, log time runs that much slower meanwhile.

**Open.** An independent test of the core, by a model, showed two cases beside a dead sequencer: `fast_clock_beside_dead_sequencer.py` and `slow_clock_after_outage.py`.
`32ed15ce` has a fix, which was undone with [R32's](r32-first-result-is-believed.md). Members report their monotonic clocks, and a step of log time needs a majority's. A clock that is far behind the log abstains, together with a silent member.

**That fix was tried again by itself.** Both scripts were then clear, in one run each. But its new message shifts the simulator's draws, which uncovered [H82](h82-hung-measurement.md) and [H83](h83-records-in-one-stream.md).
H83's seed still failed after one try at it, so the fix was left out.

By reading, `32ed15ce` also has a flaw. It takes a right reading that was over 5 s on its way for a clock that is behind. Beside a dead member, one clock that is ahead would then move the time for good.
A reading must be compared with the epoch that its own broadcast names as its head.
