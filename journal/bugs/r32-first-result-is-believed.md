# R32. The first replica's result is believed

**Open.** Found by a check of the guides' [contradictions and unsafe defaults](../contradictions.md), by a model.

**How it showed.** One bit of a procedure's constant was flipped in a replica's memory, and a call committed with the wrong result before the replica repaired itself.

**Cause.** The gateway answers on the first result, and only compares the others with it.

**A fix,** which has not been tried, would wait for two equal results, and two equal loans, while two replicas serve. The second fastest replica would then set the latency.

**Test.** `changed_code_is_believed.py` shows it.

**A try that was undone.** `32ed15ce` answered once two replicas agreed, or after 50 to 300 ms without a second. The script was then clear. But the p99 of the late lane's story rose by 6 ms, against a limit of 3,
and a wrong loan still reached two hosts while other nodes were down (the case `lent`).
