# R46. A restore could end early in silence, if the newest copy of a progress was lost

**Found by** an independent check of [a changed test](t2-kill-within-an-upload.md), by a model.

**How it showed.** Partition 1's uploader was paused, and a sibling took over. It went on, and the cluster was killed just as its stale progress landed. With the newest object under `reached/` removed,
a restore exited 0 at epoch 62 with 3 rows, where the check had given epoch 113 and 4 rows. That happened in 7 of 7 runs, with other rows in 6. With the kill 150 ms later, it happened in none of 3.

**Cause.** A progress is overwritten unconditionally. Until it was repaired or promised, its copy alone told of an idle stretch. And a check vouched for an upload that had stored only its first object.

**Fix.** Two objects that are never overwritten tell of each round: the segment, or a copy named `.first` if there is none, and then the usual copy. A restore goes as far as either, and passes over a damaged copy to the other.
A check vouches only for what the second tells, and for no span after a gap that no promise has named (`Inventory::last_told_twice`). So no single loss takes back what it has said.

| Option | Verdict |
|---|---|
| A segment in every round | the least code, and the same writes. But an idle partition would store 86,400 objects a day, and a restore would read each. Not built |
| An idle segment that the next round replaces | a restore beside the cluster would plan with one that is then deleted. Not built |
| A check that only claims less | a late write would take back epochs that it had listed, which `late_progress_hides_epochs.py` forbids |
| **A second copy** | chosen: an idle backup still does not grow, and older programs ignore the name |

**A wrong guess.** The simulator's seeds 140000058 and 140002781 were thought to share this cause. Both passed once [H88's skip](h88-first-base-waits.md) was deleted, before this fix was written.

**Cost.** An idle partition makes three writes and two deletions a second, where it made two and one. A busy one makes the same as before.

**What remains.** Two lost objects can still take the last round back. So can one, in the last round that an older program has uploaded.

**Tests.** `late_progress_hides_lost_copy.py`, and two in `inventory/tests.rs`, for each copy lost or damaged and for an upload that was cut short.
