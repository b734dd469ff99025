# R32. The first replica's result is believed

**Open.** Found by a check of the guides' [contradictions and unsafe defaults](../contradictions.md), by a model.

**How it showed.** One bit of a procedure's constant was flipped in a replica's memory, and a call committed with the wrong result before the replica repaired itself.

**Cause.** The gateway answers on the first result, and only compares the others with it.

**Test.** `changed_code_is_believed.py` shows it, and its case `lent` shows a wrong row that travels in a loan.

**Tried, and undone.** In `32ed15ce` a result counted once two replicas had sent it, or after 50 to 300 ms without a second. The script was then clear.
But a wrong loan still reached two hosts while other nodes were down, and they agreed on a wrong result.

**Tried again,** by itself, on `677da5fd`. Five of the simulator's tests failed, and the run was stopped before its last files. None was traced, and the last two may come only from the shift in the draws.

| Test | Failure |
|---|---|
| `a_drop_beside_a_second_token_is_refused_for_its_key_and_checkout_is_not` | Checkout passed its limit of 100 ms. That limit holds the promise that a hot key blocks nothing else |
| `a_lane_that_is_late_now_and_then_does_not_wait_for_the_next_tick` | The p99 rose from 9.5 to 14.75 ms, and may rise by 3. Two of the three replicas are late there |
| `followers_take_strides_only_while_no_node_is_failing` | 75 strides, where it expects 100. The second pipeline can take none |
| `drawn_scenarios_with_tiny_sent_logs_pass` | A sent log held 108,635 bytes, with a share of 6,852 |
| `hundreds_of_seeds_pass_and_reach_every_rare_path` | A backup never caught up |

**What no vote can close.** A partition must serve with one replica, and the network may delay anything. A gateway that has one result sees the same whether the siblings are dead or late.
It must answer if they are dead, so it answers if they are late, with a result that no sibling has checked.

**Left to try.** A vote on loans must name the sender of every row set, fragment, renewal and preview, and send each to two pipelines.
Or a replica could run each call twice, on two loaded copies of its module. That needs no sibling, and should clear both cases. But it doubles the time for which a call holds the core, and checks no record or message.
