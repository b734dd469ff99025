# H13. Nothing asked for a checkpoint when a log filled

**How it showed.** With a long `checkpoint_interval_s` and 20 partitions on a lane, a healthy cluster refused everything until the timer came round (`slow_checkpoints.py`).
A list that the trades of 30 partitions read got a tenth of them refused (`price_list.py`).

**Cause.** A replica took an early checkpoint only for the bytes that it had received itself. A log or a sent log holds those of many partitions.

**Fix.** The reclaims of [H1](h1-retention.md) ask for checkpoints. A replica takes one only if that would free something, so an epoch that is stuck behind a dead partition causes no stream of them.

**Tests.** `a_log_that_fills_asks_for_checkpoints` and `a_sent_log_that_fills_asks_its_many_hosts_for_checkpoints`, in `crates/sim/tests/retention.rs`. Both fail on the old code.

**Cost.** Every partition checkpoints once for each 200 MB of the busiest lane's log, with the default budget.
