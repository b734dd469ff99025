# T1. A follower's log passed its bound

**How it showed.** About one draw in eighty of scenario 7206 ended with a sequencer whose lane's log was over its bound, soon after it had started on an empty disk.

**Cause.** Only a leader refuses to append to a full log, and each member trims by the epochs that it has learnt. A follower that was behind on the epochs took every entry and trimmed none.

**Fix.** A leader's messages say how far it has trimmed, and a lane's follower trims as far, once it knows those entries to be committed (`sequencer/lane.rs`). Refusing entries instead
would have let a full follower stop the very entries that free the log.

**Test.** `crates/sim/tests/follower_log.rs` withholds all epochs from one follower. It fails without the fix.

**Cost.** A few bytes in each message of consensus.
