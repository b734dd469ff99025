# T1. With tiny shares, a backlog of deposits never drained

**How it showed.** Under a load of mostly deposits, seeds 20476, 20552 and 21186 ended with replicas that stayed a second behind for good, and readers that starved.

**Cause.** A replica that has no room for small row sets completes one epoch in each round trip, or in each checkpoint, however little the epoch holds. Throttling only the longest queues leaves some work in
every epoch, and so do deposits, which pass stuck tags and partitions that are behind. The throttle also ended as soon as the backlog was under a second. Refusing deposits for a partition that is behind was tried, and mended none.

**Fix.** Such a replica reports that it is *draining* once it is three quarters of a second behind, and until no task is stuck (`Scheduler::must_drain`). Gateways then admit nothing for it, not even deposits.
A replica whose epochs have stopped completing does not drain, since it waits for another partition.

**Tests.** `crates/sim/tests/draining.rs`. Five of six draws of its two scenarios fail without the fix.

**Cost.** One more kind of health report. Callers hear `overloaded` while a partition drains, which takes a full inbox or sent log of small row sets.

**Still open.** In the third scenario the backlog now drains, but reads of all partitions nearly starve. The last of twelve commits after 8 to 28 s, and the check allows 30. None of 20 draws failed lately, where one in three once did.
The load lends a row of 40 KB through sent logs of 4 KB. So each partition is throttled much of the time, for a full sent log, a backlogged tag or draining, and such a read needs all four to be clear at once.
Letting a request pass each partition that had been clear at some moment of its wait was tried. It gained nothing: 5 to 24 s over the same eight draws. `open_seeds.rs` shows the cause every time: beside that load, and with no faults, nearly all reads of one partition commit, but only two in three of all four. What is left is to hold back the token's narrow requests at every gateway.

## Just short of draining

**How it showed.** The first story failed on about one draw in ten: in 30 s there was no moment at which all replicas served, or none gave a snapshot.

**Cause.** Half a second behind, a replica had enough tasks to call itself *catching up*, and so did not serve. It was not yet far enough behind to drain, and the load kept it there.

**Fix.** A replica that lacks room and is catching up drains from a quarter of a second behind. On ten draws, all replicas now serve within 4.7 s of the last fault. Before, three of seven took over 11 s. The story is unchanged.
