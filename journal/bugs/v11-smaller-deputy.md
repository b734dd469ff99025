# V11. A sequencer with a small budget held what one with a large budget had accepted

**How it showed.** In the simulator, one lane's sequencers got a hundred times the share for the log, and a replica died. Their log, and their deputy's copy of it, grew past the deputy's share.

**Cause.** Each sequencer admitted and trimmed by its own share. But a follower must hold its leader's log, and a deputy its ward's.

**Fix.** A status broadcast states the sender's share, and every sequencer keeps to the smallest that it has heard of (`sequencer.rs`).

**Test.** `a_lane_with_a_larger_budget_accepts_no_more_than_its_deputy_can_hold`.

**Cost.** Status broadcasts have one more field. A larger budget lengthens the log only once all sequencers have it. A sequencer that is restarted with a smaller budget must still hold the log as it finds it.
