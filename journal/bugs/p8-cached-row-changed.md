# P8. A replica ended if a bit flipped in its cache

**How it showed.** The [promise check](../../tests/promises/verdicts.md) changed a value in one replica's memory, and then wrote its row. The process aborted and stayed down.
G16 promises that such a replica repairs itself, and on `826ebbd` it did.

**Cause.** The fix for [R2](r2-changed-row.md) checks cached rows at each use, and a mismatch panicked (`executor/src/state/guarded.rs`). Only `Fault::Corrupt` made a node begin again within its process.

**Fix.** A mismatch unwinds to the node's driver, which drops the replica and makes a new one on the same store. The store is sound, so nothing is set aside. Returning a fault was not possible, because
the cache also checks keys inside comparisons.

**Tests.** `tests/bugs/cached_row_changed.py`, the check's part `rot`, and the two tests of the cache whose names end in `does_not_pass_for_cold`.

**Cost.** None. The replica replays from its last checkpoint, as after a restart.
