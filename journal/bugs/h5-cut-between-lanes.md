# H5. A cut between two lanes stopped the lanes that it did not concern

**How it showed.** With two lanes of four cut from each other, all trades on the other two failed within a minute (`lanes_cut.py`). Two members of a lane that could send
but not hear stopped every partition within a second (`deaf_majority.py`).

**Cause.** Parts went round a cut, by way of a deputy, but loans did not. Trades between the two lanes kept their locks, and so did whatever waited for those.
And an epoch covered an entry on the word of its own lane alone. Every lane must assemble every epoch, so one entry that nobody could get stopped them all.

**Fix.**

- Each status broadcast lists the sequencers that its sender does not hear. Row sets, results, relayed messages and reports of checkpoints take one detour, through a sequencer that
  reaches both ends (`path/detours.rs`). Refusing the requests that name both lanes would not do: two trades that share a key on a third lane form a bundle, which has one host.
- A member of a deputy tells the epoch leader how far it holds its ward's entries, without a gap. An epoch covers an entry only once it is both committed and held, unless no deputy is working.
  If a cut is overdue, the lane's leader asks the deputies' members in turn, and they fetch what they lack.

**Tests.** In `crates/sim/tests/lanes.rs`: `loans_go_round_a_cut_between_two_lanes`, `a_lane_that_is_cut_from_both_its_deputies_stops_no_partition`, and the two stories of `two_members`.
Seeds draw the same faults, and those that owe service demand it of the other lanes meanwhile.

**Cost.** No hop: parts reach a deputy while the lane's followers sync. The epoch leader gets up to six more small messages for each lane and tick, mostly in frames that are sent anyway.
With two lanes, lane 1 orders nothing for up to 150 ms after lane 0 stops. A detour begins 300 ms after its cut, and costs a hop.

**Not covered.** The holder keeps the entries in memory, and at first there may be only one. If it fails in the same instant as the lane's majority, everything waits.
