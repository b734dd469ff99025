# R54. A watch showed old rows as current while its replica's disk hung

**Found by** an independent test of reads and watches, by a model.

**How it showed.** One replica's disk stopped answering. Its siblings committed 532 payments to Ann in 70 s. Her watch got 281 heartbeats, no change and no `stale`.

**Cause.** A heartbeat proved only that the replica had *admitted* a recent epoch, and not that it had run it. Any task that did not finish held its watches silently: one that waited for the disk, for a lost row set, for a dead partition, or in a quiet spell (H102).
A watch that fell behind, because of a slow reader or its token's share, also waited for its copy without a word.

**Fix.** Two rules, neither of which asks why a watch is late.

1. A watch that is not live has been told `stale`. With each heartbeat, every tap is held against the floor of a second ago, and its watches stop being live if an unfinished task up to there may write under it. A tap that holds no write counts too, since one payment may be all that is missing.
2. A replica closes a call whose copy it cannot give while a sibling could: a sibling that serves has finished the epoch that blocks it, or a read of the disk has run for a second. The caller then moves.

So a watch is stale at most 1.5 s after the commit: 250 ms until the next floor, a second, and 250 ms until the next heartbeat. The second grows with the epoch's length and the round trip. It was fixed before, so watches flapped with `--epoch-ms 1000`.

| Other design | Why not |
|---|---|
| Close all calls once the disk has been awaited for a second (the tester's sketch) | It mends one cause of four. And one token's queue of cold reads would close every token's watches at all three replicas |
| Close a call whenever one of its watches is late | Beside a dead partition, all replicas are late alike. One stuck key would cost 100,000 other watches a copy each second |
| Find the late taps from the old tasks, and not by looking at all | Taps are not indexed by tag, and a written prefix needs that. It would be a second statement of `finished_under` |

**Cost.** Nothing while every epoch is complete within a second. Otherwise each heartbeat looks at every tap, 1,024 in a turn.
A watch that a dead partition holds up for over a second now gets `stale` and a fresh copy, where it used to get the changes late.

**Tests.** `watch_on_hung_disk.py`, and the stories `a_replica_whose_disk_hangs_…` and `a_watch_that_waits_long_…`. The simulator now demands `stale` before every second copy.
`a_stuck_sale_holds_up_only_the_watches_of_its_rows` demanded silence for 3 s, which is this bug. It keeps its assertions for a wait of 0.7 s, and the second story has the long wait.

An independent test of clients, by a model, gave the flapping with long epochs a script of its own: P54, `watch_with_long_epochs.py`.
