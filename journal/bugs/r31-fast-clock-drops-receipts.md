# R31. One fast clock drops receipts early

**Found by** a check of the guides' [contradictions and unsafe defaults](../contradictions.md), by a model.

**How it showed.** With `receipt_retention_s = 120`, and one sequencer's monotonic clock running ten times too fast, an order was paid again after 16 s.

**Cause.** Log time advances by the epoch leader's clock alone. By reading, the retention of backups and change logs shrinks alike.

**First fix.** The leader compares its monotonic clock with the wall clocks that the members report anyway, over windows of 5 s. If most of them gain under 98% as much in two windows running, log time advances at their rate.
That covers all three retentions. Advancing log time by the agreed wall time was argued and dropped, since it would then stand still whenever the clocks are set back, and deadlines count on it.

**What it broke.** An independent test, by a model, set the wall clocks back every second. Log time slowed down, and a write ran 40 s after it was sent (`set_back_clocks_stop_deadlines.py`). A clock that goes back now voids its comparisons.
Wall clocks that only ran slow did the same (`CASE=drift`). A member's gain is now at least the intervals of its broadcasts, which its monotonic clock times.
A further test found that hot keys cause broadcasts out of turn, which hid a fast clock (`hot_keys_hide_fast_clock.py`). Only those that report no trouble count now. So by reading, wall clocks that run slower than their monotonic ones still slow log time while trouble lasts.

That fix also believed a fast clock for 10 s, one under 2% fast, and any beside a dead member. There `now()` ran ahead too, as an independent test of the core found, by a model (`fast_clock_beside_dead_sequencer.py`).

**Second fix, from format 18,** where it replaces the first. Members report their monotonic clocks, so no wall clock matters. What a clock gains is its member's credit, up to a second, and a step of log time needs a majority's credit (`epochs/clock_rate.rs`).
Beside a dead member, nothing can tell a fast clock from a slow one on the other machine. The slower then counts, since the promise is that log time never runs fast.

**One clock behind, beside a dead member.** `now()` then stayed late by the length of every outage (`slow_clock_after_outage.py`), since the silent member voted for the log's stale time.
A clock that is far behind an epoch which its own member holds is plainly wrong, so it and the silent member now both abstain.
The first version compared it with the leader's last epoch. By reading, a right reading that was long on its way would then have left the vote to a clock that is ahead.

**What no design can tell.** Beside a dead member, a clock that runs slow, or stands between the log's time and the true one, reads exactly like a right clock beside one that is fast or ahead.
Both machines see the same in both cases, and a timer may never run early. So time follows the slower.

**Tests.** The scripts above, `fast_clock_drops_receipts.py`, and the unit tests of `clock_rate.rs`, which have their case of rare steps again.

**Cost.** One more message beside each status broadcast. Beside a dead member, a slow monotonic clock slows log time even if its machine does not lead.

**What it broke,** as an independent test of clocks found, by a model. It had removed the first fix, so before `upgrade finalise` a fast clock again let an order be paid twice (`fast_clock_before_finalise.py`). The first fix is back for that time (`epochs/wall_rate.rs`).
And beside a dead member, a follower's slow clock now makes timers late, where the leader's right clock used to count (`slow_clock_delays_timers.py`). That is the mirror of the fast clock, and is kept, since early is worse.

**Open.** That script, and `stopped_clock_after_outage.py`, whose clock has missed just the outage, are the expected failures for what no design can tell.

A first try was undone, because the new message shifted the simulator's draws, which uncovered [H82](h82-hung-measurement.md) and [H83](h83-records-in-one-stream.md). The second try uncovered [H88](h88-first-base-waits.md).

## Closed by one rule

What no design can tell, format 19 does not guess: beside a dead member, two clocks that are over 5 s apart give no time ([the design](../time-and-rolls.md#one-rule-for-time)). The abstentions, `wall_rate.rs` and
`fast_clock_before_finalise.py`, which served format 17, are deleted.

Four scripts demanded the right time, or a punctual timer, from one right clock and one wrong one. Two of them were mirror images, so no program could pass all. They now demand that no call gets a time that is over 5 s wrong, that no timer is
early, and that the timer runs once the dead member is back: `slow_clock_after_outage.py`, `stopped_clock_after_outage.py`, `slow_clock_delays_timers.py` and `fast_clock_beside_dead_sequencer.py`.
