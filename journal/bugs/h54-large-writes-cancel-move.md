# H54. A slot that gets large transactions cannot be moved

**Found by** an independent test of the core, by a model.

**How it showed.** With `memory_mb = 512`, two writers each overwrote 8 MB of one tag twice a second. A shrink cancelled every move of the slot, and stopped. Nothing was lost.

**Cause.** The source keeps each write's old and new value in memory until it has sent them, and may use 1/256 of its budget for that: 2 MB here, and 16 MB by default. One transaction can be more.

**Fix.** None has been tried. The notes would have to go to the store, or the slot's writers be slowed. Until then, pause such writers while their slot moves.

**Tests.** `tests/bugs/cases/large_writes_cancel_move.py`, which is expected to fail.
