# H1. A deputy copied nothing forward for ever

**How it showed.** One seed of the simulator took 82 GB of memory within a single poll of one sequencer. No release had the bug: it came with the fix of H1.

**Cause.** A full log asks for a copy-forward of a stalled partition. A deputy that stood in had assembled no further than the partition had released, so its pass was empty and
counted as finished at once. The next turn started another, and each entry caused a further turn.

**Fix.** A pass starts only if it would release something (`Dispatcher::laggard`).

**Test.** `no_copy_forward_starts_that_would_release_nothing_however_full_the_log`.

**Cost.** None.
