# H54. A slot that gets large transactions cannot be moved

**Found by** an independent test of the core, by a model.

**How it showed.** With `memory_mb = 512`, two writers each overwrote 8 MB of one tag twice a second. A shrink cancelled every move of the slot, and stopped. Nothing was lost.

**Cause.** The source keeps each write's old and new value in memory until it has sent them, and may use 1/256 of its budget for that: 2 MB here, and 16 MB by default. One transaction can be more.

**Fix.** An epoch that notes 256 KiB or more is a *burst*. Bursts have 64 MiB of their own, which is four of the largest transactions. From a third of that, the source reports the move's slots as stuck, so their requests wait
until pages have taken the bursts. That also bounds a page, which holds all writes since the last. A move that stands still for 3 s gets no such room, so that a dead target cannot hold requests back.

**Test.** `large_writes_cancel_move.py`.

**Cost.** Each move can take 64 MiB more of its source's memory. While bursts pile up, requests for all of the move's slots wait, and can get `hot_key`.

**A source passed its budget.** An independent test of the fix, by a model, had four such writers during a shrink. In 3 runs of 11, one source replica peaked at 634 to 762 MiB, with a budget of 512 (`move_bursts_pass_budget.py`).
A source that trails its siblings holds no request back. While one page waited for its disk, it ran its whole backlog and noted all of it, and each checkpoint encoded those notes once more.
Pausing one source for 3 s in every 5 (`CASE=trailing`) took it to 670 MiB.

A source now admits no slices while admitted pages owe more than 16 MiB and a checkpoint's share, and wait only for its own disk (`Scheduler::awaits_own_pages`). The same replica peaked at 290 and 298 MiB.
That replica's other transactions wait for those reads too. It does not wait for a page that needs another partition.
