# P8. A replica ends if a bit flips in its cache

**How it showed.** The [promise check](../../tests/promises/verdicts.md) changed a value in one replica's memory, and then wrote its row. The process aborted and stayed down.
G16 promises that such a replica repairs itself, and on `826ebbd` it did.

**Cause.** The fix for [R2](r2-changed-row.md) checks cached rows at each use, and a mismatch panics (`executor/src/state/guarded.rs`). Only `Fault::Corrupt` makes a node begin again within its process.

**Not fixed.** The cache would have to return that fault, also from its comparisons of keys. R2's fix stays, because the replica used to answer wrongly until it was caught, which is worse.
A supervisor's restart heals it: the replica replays, and gives the true value with both siblings dead.

**Test.** `tests/bugs/cached_row_changed.py` is the expected failure. It is clear on `826ebbd`. The check's part `rot` is unchanged, so `make promises` fails until this is fixed.
