# T1. A result went to a lane that had been removed

**Found by** the simulator: "entered unreachable code" in seed 61006183 of 0.2.0, and 70000423 of `06c2e450`.

**Cause.** A replica restarted after a change to fewer lanes, on a checkpoint that held unfinished transactions of the last era. It ran them, and its dispatcher passed each result on to the sequencer
that had taken the request, whose lane was gone. The simulator looked that name up by its number, and found a replica. By its code, a real transport only tries to dial the name, and drops the message if that fails.

**Fix.** The dispatcher drops such a result. The simulator demands that every message is for a node of the cluster, and names any other.

**Test.** `a_result_that_is_replayed_after_its_lane_was_removed_goes_nowhere`, in `crates/sim/tests/restarts.rs`.

**Cost.** None.
