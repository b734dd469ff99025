# T2. A test of replacements failed on a stalled disk

**Found by** `make test`, in one run.

**How it showed.** In `a_client_keeps_trading_while_every_sequencer_that_it_knew_is_replaced`, 15 of 5,173 trades were refused as `partition_unavailable`, in the last second. The books balanced.
The median trade took 1.2 s, nearly all of it in the two logs' commits.

**Cause.** Not traced, and it is not known whether 0.2.0 does the same. With a preloaded `fdatasync` of 150 to 600 ms, the test did not finish within 100 s with either build, so that try showed nothing.

**Not fixed.** The test is unchanged. `make test` runs the Rust tests after its other parts, since side by side they took the load to several times the number of cores.

**Another failure,** of `backups::only_a_backup_token_may_read…` on `c4a45df9`, was [H85](h85-token-change-in-election.md).
