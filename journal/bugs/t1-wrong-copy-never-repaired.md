# T1. A replica with a wrong copy of moved slots was never repaired

**How it showed.** In seeds 70832 and 81882, a row had silently changed on one replica of a move's source. The target's replica in that zone took its page, and its two siblings, with sound copies, asked for the switch.
The misled replica rightly kept the slots locked, but stayed so for good, and finished no further epoch. No answer was wrong.

**Cause.** It may fetch state only once the watermark covers the adoption, since its checkpoint may be needed until then. But the watermark leaves the third replica's open epochs open, until somebody needs the room. Each waited for the other.

**Fix.** The replica sends a reclaim for that epoch to its own partition (`reclaims_for_wrong_copies`). Fetching at once was rejected: it could overwrite one of the two checkpoints that the watermark rests on.

**Test.** `a_target_replica_that_has_copied_a_rotten_row…` in `crates/sim/tests/moves.rs`, which fails without the fix.

**A wrong guess.** It seemed that two misled replicas would stay locked, since the watermark needs two checkpoints. But a switch needs two proven copies, so such a move is cancelled.
