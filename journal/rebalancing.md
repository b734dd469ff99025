# Rebalancing

## The problem

A stress test gave one partition of eight ten times the others' load. It refused about 70% of its requests for the whole run. A resize to the same size, which the guide advised, moved no slot: only a slot with four times
the mean had a weight of its own, and load was the rows written, which a saturated partition cannot raise.

## The design, and what was not chosen

| Question | Choice | Not chosen |
|---|---|---|
| Who measures slots | Replicas, one sample in 16 units of work. They know what a call cost, and `resize` asks them already | Gateways see refusals by slot, but only estimates of cost, and a flood is refused before it reaches them |
| Refusals | Gateways tell a partition's replicas the total, and that scales all its slots, by at most four | Leaving them out. A plan would then give each target several times what it expects |
| The unit | Busy time and refusals say whether, and work says how much | Time alone. A slow or starved machine would shed slots, and get them back later |
| Who decides | The epoch leader, with no state in the log | A plan in the configuration. It would survive a leader, but a new plan costs only five seconds |
| The plan | The source and the fewest quiet partitions are levelled, by the pass that places a resize's light slots | Levelling all partitions, which at 200 makes 199 tiny moves for each overload |
| A hostile token | A debt for the tenant with most of the demand | One budget for all, which that token could use up |

None of the alternatives was built.

## Measurements

**Simulator** (`stories balance:: --nocapture`): six partitions that can each run 250 calls a second, offered 500 and five times 50. Refusals by second, with one move at a time: 127, 260, 253, 258, 256, 255, 256, 197, 100, and then none.
With two at once: 121, 259, 257, 257, 258, 257, 218, 5, and then none. Five of those seconds are the wait before a plan.

**Real processes:** three partitions, each with its three replicas on one core, and a fourth core for the sequencers and the load, on a machine that was compiling throughout. Calls ran a loop of 20,000 steps, and 15% crossed partitions.

| Calls a second | Moves at once | Refused before the moves | The last refusal after | Failed otherwise |
|---|---|---|---|---|
| 2,800, 280, 280 | 1 | about 25% | 18 s | 0 |
| 4,000, 400, 400 | 1 | about 55% | never: 27% were still refused once the partitions were level, as were half of the others' calls | 0 |

The second load was probably more than the cores could run in all. Levelling then spread the overload to partitions that had been well, so a target now gets at most 80% of what the source could run.
Each move took up to 3 s, though it had few rows, probably waiting for checkpoints. So a round now makes two at once. Neither change was measured again with real processes.

**Resize:** with 76% of the writes spread over one partition of four, a resize moved no slot before. It now moves 2,253, and leaves shares of 36, 22, 21 and 21%. They are not equal because the plan evens out size too.

**Cost:** the fleet rig at 200 partitions (`fleet --thin 10`, one run each) gave a median and a p99 of 20.5 and 38.8 ms before, and 20.6 and 39.2 after, at 73 and 72 µs of CPU. The rig prices the 600 reports a second, but not the
replica's sampling, which is a subtraction for each transaction, and a hash of one tag for every sixteenth.

**Large partitions** were not measured. One copy goes at [about 25 MB/s, and at most 51](moves.md#with-real-processes), so 7 of 10 GB take 140 to 280 s. A move [now carries about 256 MiB](independent-test-of-storefronts.md#rebalancing), so that relief comes in steps.
