# R59 and V42. A machine that had slept gave an old time, and served a revoked token

**Found by** two independent tests, by models: one of outcomes, by reading, and one of the core.

**How it showed.** Nodes were stopped for 10 s, with monotonic clocks that missed it, as on a host that is suspended.

- R59: if all slept, the first call afterwards got a `now()` that was 10.0 s late.
- V42: a sequencer and a replica that had slept through a revocation served that token for the rest of their leases, 8 to 9.5 s after the revocation was answered.
- By the same mistake, a deploy that lay in a sleeping sequencer's socket ran 10 s late, with a timeout of 1 s.

**Cause.** Readings of clocks and leases were aged by `CLOCK_MONOTONIC`, which stands still in a suspension.

**Fix.** The cores' time, the lease on tokens and the age of unread requests come from `CLOCK_BOOTTIME`. A sleep is then a pause, which every protocol already handles and the simulator tests.

**Tried first.** For R59 alone, the sequencer noticed a jump of its uptime, and then counted only newer readings. It worked, and V42 showed within the hour that it mended one instance of a kind. It was removed.

**Not chosen.** To age readings by the wall clock too, as reads do. One wrong clock that steps would then stop all epochs for two broadcasts each time. So a virtual machine whose clocks *all* stand still is still not noticed until it hears from its peers, as the guarantees' promise 2a says.

**Cost.** None measured: both clocks are read without a system call.

**Tests.** `time_after_sleep.py`, its case `deploy`, and `woken_node_serves_revoked_token.py`. `fast_clock.c` now shifts both clocks, as a faulty oscillator does, or the scripts of fast and slow clocks would test nothing.
