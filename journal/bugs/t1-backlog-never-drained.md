# T1. With tiny shares, a backlog of deposits never drained

**How it showed.** Under a load of mostly deposits, seeds 20476, 20552 and 21186 ended with replicas that stayed a second behind for good, and readers that starved.

**Cause.** A replica that has no room for small row sets completes one epoch in each round trip, or in each checkpoint, however little the epoch holds. Throttling only the longest queues leaves some work in
every epoch, and so do deposits, which pass stuck tags and partitions that are behind. The throttle also ended as soon as the backlog was under a second. Refusing deposits for a partition that is behind was tried, and mended none.

**Fix.** Such a replica reports that it is *draining* once it is three quarters of a second behind, and until no task is stuck (`Scheduler::must_drain`). Gateways then admit nothing for it, not even deposits.
A replica whose epochs have stopped completing does not drain, since it waits for another partition.

**Tests.** `crates/sim/tests/draining.rs`. Five of six draws of its two scenarios fail without the fix.

**Cost.** One more kind of health report. Callers hear `overloaded` while a partition drains, which takes a full inbox or sent log of small row sets.

**Still open.** In the third scenario the backlog now drains, but in one draw of three a read of all partitions still starves. The load needs many times the sent log's 4 KB, so some partition is always throttled.
