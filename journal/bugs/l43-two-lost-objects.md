# L43. A restore exited 0 without a row that `--check` had vouched for

**Found by** an independent test of backups, by a model. [R46](r46-lost-copy-shortens-restore.md) had admitted it.

**How it showed.** The cluster died between a round's second and third write, and the bucket lost the first two. The check had given epoch 67 and one row, and the restore gave epoch 56 and none.

**Cause.** Both witnesses of a round were objects that are written once. Without them the target is exactly as it was before the round, so no number of such witnesses is enough.

**Fix.** An object that is *overwritten* must always be there, so its loss shows. The progress is one, but a paused sibling's late write sets it back. So each replica has a *mark*, a copy of the progress that only it overwrites, in place of the second witness.
`--check`, `--to` and `--stop` vouch only for what a mark or the progress tells, and status already did. A restore that lacks one of the four cannot know the end, so it fails and names the last epoch for `--at`. The holder of the turn stores a sibling's lost mark again within 10 s.

The same mistake was in the bases after a gap, which could be lost together with their promise. Partition 0's progress now tells of them before a promise does.

| Option | Verdict |
|---|---|
| Announce each round before it | a plain crash would then look like a loss, and every restore after one would need `--at` |
| `--check` stores what it has said | it needs the right to write, and that object can be lost too |
| Vouch only for the progress | a sibling's late write takes it back |
| **A mark for each replica** | chosen |

**A regression,** found by an independent test of this fix, by a model: once a removed partition's progress was lost, `--to` and `--stop` waited for its mark for ever (`backup_waits_for_removed_partition.py`). A partition whose progress or mark is lost now limits nothing, since a restore that ends with its log fails anyway.

**Cost.** A round still makes three writes. A busy one deletes nothing, and an idle one a single object. Taking an inventory reads three more objects for each partition. A restore without `--at` now also fails if only an idle sibling's mark is lost.

**What remains.** A target that is put back as a whole to an earlier state cannot tell: only the epoch that the restore prints shows it. After an upload by 0.3.0, the check vouches only for the progress.

**Tests.** `two_lost_objects_shorten_restore.py`, and `whichever_objects_are_lost_or_damaged_a_restore_reaches_what_a_check_has_said_or_fails`, which tries every subset.

## Seeds 340002708 and 771000556

A base of the label's own epoch was stored while the first progress existed only in memory, so a restore called that progress lost. A manifest now waits for a stored one.
