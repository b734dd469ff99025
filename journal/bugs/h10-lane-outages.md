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
- Once a ward has no leader, each member of a deputy writes its copy to a third log on its own disk, and reads it back when it starts. That has [since](#the-rest) been widened.

**Two holes in the first version.**

- An entry was void if any other had come since it was judged, even a void one. Two writers whose entries took longer than their interval then voided each other for seconds on end, and up to
  two thirds of all requests were refused (`the_logs_are_trimmed_while_two_distant_deputies_stand_in_at_once`). A loser now voids nothing that rests on the winner.
  `sequencers_that_start_at_any_truncation_point_agree_on_the_watermarks` checks the rule on random logs.
- A write to the third log could end between two rival entries for one index, and the next began at the following index. If the one left out was the committed one, a deputy that restarted
  waited for its ward (`rivals_for_an_index_are_all_stored_however_late_they_come`).

**Tests.** The stories of `crates/sim/tests/lanes.rs`, and `of_two_watermarks_that_were_judged_together_no_restart_takes_the_second`. The simulator checks that a majority could replay from all watermarks taken together.

**Cost.** With three lanes or more, each entry is sent whole to one more lane. The second copy comes out of the same memory, so the shares for the log and for slices are 8/11 of what they were.

## The rest

**A lane that stopped together with all its deputies' sequencers was needed again before anyone could replay.** The copies were only in memory until the ward had been missed. A write that is acknowledged while only
its lane's disks have it is out of reach whenever that lane is, so the only cure is to sync it elsewhere first. A deputy now always stores its copy, in one log for each ward (`ward_log.rs`), and reports an entry as held only once
it is durable. A deputy whose disk has stalled does not count as working.
`the_other_lanes_serve_again_whenever_in_a_tick_all_nodes_stop` shows it. Two restart stories had been given a second to store the copy, and are back at 100 ms.

*Cost.* A sequencer writes twice as much with two lanes, and three times as much with more, and it copies each entry of a ward once more in memory. An entry waits for the quickest disk of its deputies too.
The effect on peak throughput has not been measured.

**Three lanes in a row without a majority stopped the trimming,** because only a deputy could stand in. But a stand-in asks for all its parts, and needs no copy of its own. The next lane with a leader now stands in, however far
away (`stand_in.rs`). `the_logs_are_trimmed_while_three_lanes_in_a_row_have_no_majority` shows it. Three stories and `untrimmed_epochs_memory.py` had used that fault to stop the trimming, and now take three of six lanes down.

*Cost.* One leader may assemble the slices of many lanes.

**A stand-in's slices had no share of memory.** With a ward's log and its slices both nearly full, a deputy held an eighth more than the share for that ward. The slices now get what the copies and the sequencer's
own slices leave of their shares. Beyond that the stand-in drops them, and copies nothing forward until a watermark has passed them, or it has more room and has assembled them again. The log still has their transactions,
and is not released. The simulator checks the bound in every run, and three `a_stand_in_…` stories reach it.

**Two holes in the first version of these.**

- A stand-in had only what the copies left, and never got back what it had dropped. A dead lane's backlog of 0.6 shares then stopped the trimming for good (`a_stand_in_copies_forward_a_backlog_of_over_half_a_share`
  and `…_copies_it_forward_once_it_has`). The limit is now that of any dead partition, which is [H3](h3-stuck-keys-spread.md).
- Gateways took the least room for deposits that any stand-in reported, whatever lane it stood in for (`one_dead_lanes_backlog_refuses_no_deposit_for_another`). Each report now names its lane.

**A stand-in could go without slices that would have fitted.** It assembled them again only when its room had grown by an eighth of a share. Less could be enough (`a_stand_in_gets_its_slices_back_once_it_has_just_enough_room`).
Or the room stayed the same while the ward's other partitions stored their slices, and the logs then filled (`…_copies_forward_what_remains_of_it`). It now also tries again, after 10 s, if there is any more room or a watermark of the ward has moved.
That alone did not mend the second case: the log has slices before the watermarks that pass them, so each attempt overflowed at the same place. An attempt now leaves out what the watermarks that it already knew have passed.

*Cost.* While the backlog does not fit and something changes, the stand-in fetches the untrimmed log every 10 s. It reports no room for deposits until an attempt has caught up.

## What is left

**Of two lanes, only one can serve without the other.** Suppose that each could order epochs alone. A lane cannot tell a dead peer from a cut, so in a cut both would, and there would be two histories.
So whatever the seating or the rule for quorums, one of the two must wait. That is lane 0. Lane 1 serves through a cut (`lane_1_serves_while_it_is_cut_from_the_only_other_lane`).
That holds while only the lanes' sequencers vote. A third party could break the tie, and a third lane is one. A seat on a replica's machine would be another, and was not tried.

**No log is trimmed while all nine sequencers of three lanes in a row are down.** It takes six lanes or more for the epoch log to outlast that. The first lane's entries are then on no running machine, so nobody can cut
the slices that hold them, and their epochs must be kept. More deputies would only move the limit, unless every lane kept every other's log, and lanes exist to avoid that.
The remedy would be to keep those few epochs, and trim the ones after them. That needs Raft logs with holes, and was not tried.

**After a power cut, a lane and one deputy that both stay down can stop the others.** An epoch waits for one deputy's disk, so the other deputy may lack the last entries. Waiting for both would mend that,
but a cut between a lane and either deputy would then stop the lane, which was H5.

A bounded wait was tried. The epoch leader kept each deputy's reports apart, and covered an entry once all working deputies held it. A deputy that trailed the other for 500 ms was left out until it had caught up.
The expected failure then passed. But a cut from one deputy stalled the lane for that half second, where now it costs nothing, and `what_names_the_partition_of_a_lane_that_cannot_assemble_…` failed for it.
A deputy's death would stall both its wards until it was noticed, and every entry would wait for the slower deputy. The hole also stays open while a deputy is left out. That trades a stall after three
faults at once for stalls after one, so it was not kept.

Each of the three has a `known_issue_h10` story.
