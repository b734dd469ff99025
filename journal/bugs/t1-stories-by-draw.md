# T1. More tests that passed by their draw

Each failed on a few seeds, or nearly, so any change that shifted the draws could fail it.

**`bridges_between_busy_hosts…`** allows purchases a p99 of under 78 ms. Over 20 seeds it was 63 to 77. The fault was the system's. A lane's leader proposed the batches of a beat one by one, each with its own write and message.
An epoch could end between them, and the rest of the beat then made the keys travel a second time. A beat is now one proposal (`Lane::append_beats`), and the p99 is 63 to 66 ms. The story keeps its limits, and also counts the beats that are split.
A beat that is larger than one message of consensus can still be split. Steadier hints and cadences were tried first, and did not help.

**`a_crowd_that_trades_among_itself…`** compared the open trades at two single moments. An epoch's 400 trades are answered together, so a level queue shows anything from 400 to 1,280. The test was wrong.
It now compares the averages over the first and the last tenth, with the same factor.
Its half on slow links looked at nine moments, and then met 2,400 open trades at one, which is its limit. One late epoch does that for a moment. On `7b5c920` it happened on 1 seed of 4, and now in 1 to 2% of all moments,
since the median has risen from 45 ms to 48 or 49: 2 ms by `082b1e3`, where a write to a log takes two syncs, and the rest since. Nine looks usually miss an excess in 5% of the moments. The limit now applies to 95% of all, and each tenth's average must stay under 2,200.
The median's limit of 50 ms is the same. Seed 2, which the test does not play, has missed it since `082b1e3`.

**`the_logs_stay_bounded…`** failed on 1 seed of 20, and no trim was missed. The load had sent one write of 7.5 KB four times between two trims, which added 30 KB to a peak of 69. The test was wrong to take that for growth.
It keeps its load and its ratios, and counts no batch for more than 1 KB. What is left out must stay under 64 KB. A missed trim still shows, since it keeps a third copy-forward.

**`hundreds_of_seeds…`** demands that every rare path is reached, and four were reached only 5 to 7 times. For three, it now also plays 20 later seeds each whose scenarios have what the path takes.
For `transfer_abandoned`, the simulator has a new fault: in a fifth of the seeds, a donor may crash just after its offer. The 400 seeds and the list of paths are the same.

**`large_reads_that_wait_for_a_dead_partition…`** failed in its set-up on about 1 seed of 12. It sent all its large reads through one sequencer, whose gate still held the last when the partition's death was noticed.
They now go through all three, as in the next story. The demands are the same.

**`a_cheap_procedure_that_turns_expensive…`** demanded a full run within the 0.9 s of its flood, and 1 seed of 48 had none. A gate sizes each grant for the largest part in a line, and smaller parts ahead of that one may use it.
The token then rests for 730 ms before its first full run. That delays only its own requests, and by design it gets about one long run a second.
Keeping small readmitted parts behind long ones was tried, and made it worse: 7 seeds of 64. The story keeps its load and all its bounds, and now also demands that runs go on.
For a while it allowed the first run a second more. That was looser, and is undone, so the story still misses on about 1 seed in 48, none of which it plays.

**The planted bug "a few light requests are slowed too"** survived. Its story floods a partition with cold reads, which no longer make the gate learn a slowdown, since loads are held back by token.
A story with a flood of bytes did, but its verdict depended on the draw. The bug now names a unit test of the gate, and the old story stays.

**Ten more planted bugs** had survived some 200 seeds each. Most need a coincidence that few seeds draw. The two on a former machine's log are hidden by the peers' rosters, and no seed models
a socket that only seems empty. Each now names a test that catches it every time. Four of those tests are new: the outvoted replica, the copy-forward that does not fit, the former machine's log, and the look at a socket.
"Each serves heavy requests in its own order" survived its story, which notices on only 1 draw in 4. It now names a unit test of the gate, and the story stays.

**The bound on a stand-in's slices** in `footprint.rs` changed when a stand-in was given what its sequencer's own slices leave ([H3](h3-stuck-keys-spread.md)). By itself a stand-in may now hold up to a share more,
and two stories fail under the earlier bound. The most that copies, slices and stand-ins may hold together has not grown, and that is what the budget promises. A planted bug shows that the bound still bites.

**`a_slow_replica_catches_up_under_the_load…`** allows 60 s, and 1 seed of 24 once took 60.5. Its replica's disk takes a random time of up to 2 s for each step, and nearly all the time goes to the first round and the restore.
On `2574ce3c`, 24 seeds took 31 to 51 s. The slowest had no second transfer and no outdated round, so the spread seems to be the disk's alone. Nothing was changed.
