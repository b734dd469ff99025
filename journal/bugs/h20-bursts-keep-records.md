# H20. Bursts of refusals can keep a token's records until its quota is full

**How it showed.** In the simulator, a token wrote steadily and used 7% of a small share for records. With one burst of 20,000 refused requests in each life, no record expired. After four lives every write was refused as `over_quota`, and stayed so for as long as the bursts went on.

**Cause.** This comes with [R1's fix](r1-shed-repeat.md). A gateway that has more ids than the partition could look up has all of the token's records there renewed, since any of them may have been asked for. A tenth of a second is enough for that.

**It is open.** To drop the excess ids would let a repeat run twice, which is worse. To send them all would let one token's flood take the time of replicas that others need. A fix could fold the excess into a Bloom filter, which replicas test against the token's records a few times in each life. That has not been tried.

**Test.** `known_issue_h20_…` in `crates/sim/tests/ids.rs`.
