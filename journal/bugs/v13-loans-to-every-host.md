# V13. Reads alone took a partition's replicas past their budget

**How it showed.** Reads of 7.8 MB, each hosted by another of 60 partitions, took the lender's three replicas to 1,044 MiB of 512 (`loans_to_every_host.py`).

**Cause.** A loan waited for room only while an earlier epoch was kept for the *same* host, so that it could not wait for itself or for a dead partition. The first loan to each host was therefore
exempt, and nothing asked those hosts for a checkpoint.

**Fix.** The sent log asks ([H13](h13-nobody-asked-for-checkpoints.md)), and a heavy row set also waits while earlier epochs for *other* receivers fill the room. Those epochs can finish without it.
A receiver that leaves a reclaim unmet for 3 s no longer counts, so a dead partition holds up loans to the others only briefly.

**Tests.** `large_loans_to_many_hosts_stay_within_the_sent_logs_share` in `crates/sim/tests/retention.rs`, and a unit test in `sent_log.rs`.

**Cost.** Row sets above 64 KiB may wait for other partitions' checkpoints, with their locks held.

**What is left.** The rows of one epoch can still pass the share, and so can one epoch's for each receiver that cannot checkpoint.
