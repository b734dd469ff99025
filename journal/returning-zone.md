# A zone's loss and return

## The problem

On thirty machines at 400,000 trades a second, packed, zone 0 was killed for 6 s. Each row is one run.

| | p99 of each second while it was down, ms | Trades that failed at its return |
|---|---|---|
| `fcd08019` | 137 to 169 | 5,679, in one second |
| `4644d930`, on other machines | 64 to 114 | 47,412 |
| `307a79af` | 230 to 500 | 95,640, in five seconds |

**Neither is mended.** `11d4fc92` addressed the first, and was reverted: with it four other stories failed, untraced, and the rig's results were mixed. It has not run on real machines.
The stories were `a_backlog_of_deposits_drains_when_it_fills_the_task_queues`, `large_loans_stay_within_the_sent_logs_bound`, `they_pass_it_if_both_tokens_declare_their_timers_keys_too` and `drawn_scenarios_with_tiny_sent_logs_pass`.

## While the zone was down

Other tenants took 4.4 and 4.9 of the 8 cores of lane 7's two survivors. Its leader's loop was 98% busy, so its row sets were late, and every partition borrows from it.
With [one pipeline](trailing.md), nothing covers for such a leader. But the cluster also added to its work. After 50 ms a replica probes for a late row set, and again every 40 ms. A probe is a message of its own, and passes two sequencers, as does its reply.

| Messages a second | Calm | Zone down | Its return |
|---|---|---|---|
| relayed, by all sequencers | mostly under 1,000 | 81,000 to 245,000 | 421,000 to 946,000 |
| relayed, by lane 7's leader | 0 | 23,000 to 57,000 | 68,000 to 112,000 |
| of row sets, by that leader | 1,300 as a follower | 2,300 to 7,500 | 1,000 to 1,600 |

A sender was already spared probes while its late row sets kept coming. With 200 partitions a pair exchanges three row sets a second, so that rule hardly ever applied.

In that commit, a replica's grace period doubles when a row set that it probed for then comes unasked. It grows by 400 ms at most, and halves each 0.9 s after that.
The price is that a row set which is really lost in such a time is asked for that much later.

In the story `a_lane_that_is_only_late_is_not_flooded_with_probes`, the row sets asked for in 2 s fell from 6,124 to 317. The rig, with `fleet --players 400000 --thin 2 --slowdown 1.5 --settle 2 --seconds 3 --fail zone --fail-at 0.5`:

| | Median; p99 in ms | Relayed frames a second | Refusals, which the clients sent again |
|---|---|---|---|
| seed 2, before | 105; 1,149 | 27,200 | 2 |
| seed 2, with it | 78; 317 | 4,600 | 0 |
| seed 3, before | 215; 1,813 | 29,200 | 62,000 |
| seed 3, with it | 84; 1,600 | 20,600 | 433,000 |

In seed 3 one lane's survivors lose 51% and 60% of their time, and cannot carry its load at all. Its refusals rose, and why is not known.

## The return

- Lane 7's leader made 74,000 of the refusals, and most throttling on all lanes was `throttled_behind`. `sequencer_gate_full` was not counted in those seconds, and no lane had an election. So the gate was not the cause in this run.
- Relayed messages rose fourfold. A returning sequencer of lane 7 sent 55,000 to 63,000 a second, which is what `probe_cost` allows, and a follower of another lane 46,000. The live leaders' loops went from about 0.8 busy to over 0.9.
  A replay asks all 200 senders for each window of tasks, and a live sender replies through its own dispatcher, which is often the leader.
- In the run of `4644d930`, each sequencer's worst second had 10,000 to 47,000 relayed messages. That may be what silenced its leaders. It is not proven.
- Lane 7 got its better leader back only four seconds after the restart. The failures ended a second later.

| Tried | Result |
|---|---|
| a replay asks a sibling's archive first, in one message that passes no sequencer | no change in a story of 6 partitions, probably because the replay asks before it has heard from a sibling. An archive also starts at the crash, and a replay up to 10 s earlier, at the checkpoint |
| the longer grace period also for a replica that has fallen behind | p99 of 1,497 against 1,600 in seed 3, and no change in seed 2 |

What to try next:

1. Keep archives from a sibling's last checkpoint, and let a replay wait for its siblings' first reports. Then no replay needs a sequencer for row sets.
2. Or send a replay's probes and their replies straight between replicas, as large row sets go.
3. Give the rig a restart. It can only pause a machine, so it cannot show a replay.
