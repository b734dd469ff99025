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
`32ed15ce` has a fix, which was undone with [R32's](r32-first-result-is-believed.md): without that part, `a_replica_that_waits_for_room_answers_reads…` still failed, and was not traced.
In that story the read ended *unknown* on 4 seeds of 7, so the bug may be older than the fix.
