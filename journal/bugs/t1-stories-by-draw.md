# T1. More tests that passed by their draw

Each failed on a few seeds, or nearly, so any change that shifted the draws could fail it.

**`bridges_between_busy_hosts…`** allows purchases a p99 of under 78 ms. Over 20 seeds it was 63 to 77. The fault was the system's. A lane's leader proposed the batches of a beat one by one, each with its own write and message.
An epoch could end between them, and the rest of the beat then made the keys travel a second time. A beat is now one proposal (`Lane::append_beats`), and the p99 is 63 to 66 ms. The story keeps its limits, and also counts the beats that are split.
A beat that is larger than one message of consensus can still be split. Steadier hints and cadences were tried first, and did not help.

**`a_crowd_that_trades_among_itself…`** compared the open trades at two single moments. An epoch's 400 trades are answered together, so a level queue shows anything from 400 to 1,280. The test was wrong.
It now compares the averages over the first and the last tenth, with the same factor.

**`the_logs_stay_bounded…`** failed on 1 seed of 20, and no trim was missed. The load had sent one write of 7.5 KB four times between two trims, which added 30 KB to a peak of 69. The test was wrong to take that for growth.
It keeps its load and its ratios, and counts no batch for more than 1 KB. A missed trim still shows, since it keeps a third copy-forward.

**`hundreds_of_seeds…`** demands that every rare path is reached, and four were reached only 5 to 7 times. For three, it now also plays 20 later seeds each whose scenarios have what the path takes.
For `transfer_abandoned`, the simulator has a new fault: in a fifth of the seeds, a donor may crash just after its offer. The 400 seeds and the list of paths are the same.

**`large_reads_that_wait_for_a_dead_partition…`** failed in its set-up on about 1 seed of 12. It sent all its large reads through one sequencer, whose gate still held the last when the partition's death was noticed.
They now go through all three, as in the next story. The demands are the same.
