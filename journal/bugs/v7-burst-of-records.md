# V7. A burst of large records passed a partition's share

**How it showed.** Two tokens sent reads of 60 KB, with ids, through all six sequencers at once. The replicas then held 2.4 MB of records, with a share of 1 MiB. With real processes the worst was 204 of 160 MiB.

**Cause.** A replica can report a full share only after the requests have run. Each gateway let each flow have a quarter of the share in flight, however little was left, and those bounds added up.

**Fix.** Replicas report the room that is left, every second and as soon as it has shrunk noticeably. Sequencers pass it on in their broadcasts, and each gateway has an equal part of it as its window
(`gateway/record_windows.rs`). A copy takes the largest record that it could leave. Once it has run, it takes what it did leave, until a report has counted that. Tokens share a window by the usual quota, and so do a token's flows its part.

**Tests.** `a_burst_of_large_records_through_every_sequencer_stops_in_time` in `crates/sim/tests/tenants.rs`. The simulator again lets records pass their share by only 96 KiB, in every story and seed.

**Cost.** A few bytes for each partition in reports and broadcasts, and more of both while a partition fills quickly. A request that may leave 64 KiB is refused as `over_quota` once less than that is left for each
sequencer, which with 30 of them is the last 2 MB. A window is at least 10 KiB, so that small records can fill the share.

**Found by attacking the fix.** A request that found its window full was refused at once. With 30 sequencers and the least budget, a window holds about 100 calls, so at peak load a change of leader got
honest calls refused. Up to 800 of a token's now wait for it, for the usual 400 ms (`a_brief_stall_gets_no_call_refused…` in `checkout.rs`). Those for a hot key or a crowded gate are still refused at once.

**A report that missed one gateway's burst.** `a_burst_of_large_records_through_every_sequencer_stops_in_time` failed for 3 seeds of 30. One gateway's window of requests ran an epoch after the others', so the report
in between gave its room away again. Large claims in flight now take only half of a window, and 120 seeds pass.

**Stuck requests.** A copy that waited behind a dead partition made its record late, when other gateways had filled the share. Replicas now report the most that their stuck tasks could leave (`schedule/owed_records.rs`), and
gateways keep that free. Copies of one request count once, and an update counts as the 512 bytes that its outcome can take, so the load of [H16](h16-records-doubled.md) still fits. The least of the three replicas' sums
counts, or one that hangs would shut the partition. The test is `large_reads_that_were_stuck_find_room_for_their_records`, which was an expected failure. The cost: during an outage, windows are smaller by what is stuck.

**What is left.** No replica can count a copy that is still in a lane, where it may stay for 20 s, and one that has just arrived is not yet stuck. A replica that has just died also hides its siblings' sums, until its last report lapses after 3 s.
If others fill the share in that time, it is passed by at most one window for each sequencer concerned. Each way has a `known_issue_v7_…` in `tenants.rs`. A fix would have gateways broadcast the claims of their unordered batches, and keep a silent
sequencer's whole window free for 20 s. Every lost batch would then take room for that long. It has not been tried.

A simpler way was tried: each gateway keeps free a third of the most room that it has heard of in the last 2,000 epochs. The expected failure then passes. But every window is a third smaller at all times, and a small share that is far from full
refuses honest writes as `over_quota`, which fails `a_repeat_learns_its_outcome_while_its_like_are_shed`. Small claims may also take a whole window, so a third is not always enough. It was not kept.

To get past a dead replica, the lesser sum of the two newest reports was tried. That expected failure then passes. But a replica that has nothing stuck reports as rarely as once a second, and looks just like a dead one.
So two replicas whose disks hang got 36 of 400 honest reads refused, which the third would have served (`two_replicas_that_hang_do_not_shut_the_third`). It was not kept.
