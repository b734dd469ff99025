# H44. Timers stopped while their partition served

**Found by** an independent test of the core, by a model.

**How it showed.** No timer ran, and none was listed as failing, while the lane's leader could not reach the replicas. The same happened beside a lane's last sequencer if its zone's replica was down.

**Cause.** A replica's report came through its dispatcher, but the question for its entries went straight to the replica, or through the sequencer of the replica's zone.

**Fix.** The question goes back the way that the report came. That was the only try.

**Elsewhere.** Reconnaissance asks through all three zones. Wishes for moves go straight to the epoch leader, which was not tested behind cuts.

**Tests.** `timers_run_while_their_lanes_leader_cannot_reach_any_replica`, `timers_stop_behind_cut_links.py` and `timers_stop_beside_lone_sequencer.py`. **Cost.** None.
