# R32. The first replica's result is believed

**An assumption of the guarantees.** Found by a check of the guides' [contradictions and unsafe defaults](../contradictions.md), by a model.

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

**A third try** ran each call twice, on two loaded copies of its module, and compared the results, writes and fuel. It needs no sibling, and waits for none. A prototype, which left out traced calls and pages, was measured beside the second try.
Each row is four runs in turn with the commit before it, on 32 idle AMD EPYC cores, built without the recorded profile. The cluster is that of `tests/speed/overload.py`, with 1,200,000 players and 150,000 trades offered each second.

| | Trades a second: median (range) | Without it | At 20,000 a second: p50, p99 | Without it |
|---|---|---|---|---|
| Two replicas agree | 115,000 (93,000 to 126,000) | 125,000 (110,000 to 130,000) | 17, 41 ms | 9.5, 23 ms |
| Each call runs twice | 110,000 (106,000 to 113,000) | 126,000 (113,000 to 135,000) | not measured | |

The vote's loss of capacity is within the noise, but it nearly doubles the wait. Running twice costs 13% of the capacity. It also checks no record or message, and the case `lent` still showed, perhaps since the script flips the bit in both copies. Neither was kept.

**What no vote can close.** A partition must serve with one replica, and the network may delay anything. A gateway that has one result sees the same whether the siblings are dead or late.
It must answer if they are dead, so it answers if they are late, with a result that no sibling has checked.

A bit can also flip in a request before it is logged, or in an answer after any vote. All replicas then agree, and the answer is wrong. Some last step is always unchecked, so no code can close this.

A later study, by a model, timed each replica's result for 300 reads at 20,000 trades a second. The first came after 7.0 ms (p99 13.3) and the second after 25.1 ms (p99 54.7), mostly because followers take strides. So a vote would cost four times the p99, and close only a part.

**Not pursued.** A vote on loans must name the sender of every row set, fragment, renewal and preview, and send each to two pipelines.
Or a replica could checksum its machine code once in each turn, before the results leave, and run only interpreted calls twice. That should cost checkout little, but covers only the modules.
