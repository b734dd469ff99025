# H10. A lane's outage ended by stopping the other lanes

**How it showed.** No log was trimmed while a lane had one sequencer left (`lone_sequencer.py`), or while a lane and its deputy were both down (`lane_and_deputy.py`), so all requests ended up refused.
A deputy that restarted during its ward's outage waited for the ward (`deputy_restart.py`, `only_deputy_restart.py`).

**Cause.** A deputy stood in only for a silent lane, and could only repeat its watermarks. There was one copy of a lane's log outside the lane, and that was in memory.

**Fix.**

- A deputy stands in whenever its ward has no leader that is level with the newest epoch. A member that is left passes on the replicas' reports, and the stand-in judges new watermarks from them.
- So watermarks can have two writers, and each must still rest on the one before. An entry names the watermarks that it rests on and the epoch in which it was judged, and of those that rest on the same, only the first counts.
  The log is kept from that epoch on, so a sequencer that restarts reaches the same verdict. The former rule ignored a watermark that took something back. That is not enough for two judges:
  a sequencer that restarted between two rival entries would have taken the loser, and then only one replica might have had all that was dropped.
- With three lanes or more, a lane has two deputies. Any two lanes may then be down, which is as many as the epoch log is sure to survive.
- Once a ward has no leader, each member of a deputy writes its copy to a third log on its own disk (`wards_log.rs`), and reads it back when it starts.

**Two holes in the first version.**

- An entry was void if any other had come since it was judged, even a void one. Two writers whose entries took longer than their interval then voided each other for seconds on end, and up to
  two thirds of all requests were refused (`the_logs_are_trimmed_while_two_distant_deputies_stand_in_at_once`). A loser now voids nothing that rests on the winner.
  `sequencers_that_start_at_any_truncation_point_agree_on_the_watermarks` checks the rule on random logs.
- A write to the third log could end between two rival entries for one index, and the next began at the following index. If the one left out was the committed one, a deputy that restarted
  waited for its ward (`rivals_for_an_index_are_all_stored_however_small_the_writes`).

**Tests.** The stories of `crates/sim/tests/lanes.rs`, and `of_two_watermarks_that_were_judged_together_no_restart_takes_the_second`. The simulator checks that a majority could replay from all watermarks taken together.

**Cost.** With three lanes or more, each entry is sent whole to one more lane. The second copy comes out of the same memory, so the shares for the log and for slices are 8/11 of what they were.
While a ward has no leader, its deputies' disks hold its untrimmed log.

## What is left

**With two lanes, one of them holds the epoch log's majority.** No seating can mend that. Any two majorities must share a member, and two lanes share none. It would take a member on a machine outside both.

**Three lanes in a row without a majority stop the trimming.** If they are down, the first one's entries are on no running machine, so nobody can cut its slices. More deputies would only move the limit, unless
every lane kept every other's log, and lanes exist to avoid that. The other way is to keep the few epochs that hold those entries, and trim the ones after them. That needs logs with holes, and was not tried.

**A lane that stops together with all its deputies' sequencers is needed again before anyone can replay.** The copies were still only in memory. To close that, a deputy would have to sync every entry before an
epoch covers it, which doubles or triples every sequencer's writes and puts a second sync in each tick. That was not tried.

Each of the three has a `known_issue_h10` story.

The slices that a stand-in assembles for a ward have no share of memory. The ward's own limits bound them, at one share of slices for each ward. No test has taken a sequencer past its budget with them.
