# H17. Ids did not expire on a lane that had one sequencer left

**How it showed.** A lane's last sequencer goes on feeding its partitions, and they serve. But their idempotency records grew for as long as that lasted, until the quota refused every write there.

**Cause.** Records age only by [service marks](r1-outage-outlasts-id.md), and only the leader of the feeding lane wrote those.

**Fix.** The deputy that stands in for the lane already gets the replicas' reports, for the watermarks. It now writes the marks too, in its own log, and a lane gets every entry with a mark for one of its partitions.
If two writers overlap, no time counts twice, since a mark counts for no more than the time since the one before.

**Test.** `ids_expire_in_their_time_on_a_lane_that_has_one_sequencer_left` in `crates/sim/tests/ids.rs`.

**Cost.** None.
