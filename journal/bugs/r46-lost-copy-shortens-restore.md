# R46. A restore can end early in silence, if the newest copy of a progress is lost

- **Open. Found by** an independent check of [a changed test](t2-kill-within-an-upload.md), by a model.
- **How it showed.** Partition 1's uploader was paused, and a sibling took over. It went on, and the cluster was killed just as its stale progress landed. With the newest object under `reached/` removed,
  a restore exited 0 at epoch 62 with 3 rows, where the check had given epoch 113 and 4 rows. That happened in 7 of 7 runs, with other rows in 6. With the kill 150 ms later, it happened in none of 3.
- **Cause.** A progress is overwritten unconditionally. Until it is repaired or promised, the copy alone tells of an idle stretch. `Objects::progress_beyond` also passes over a copy that is damaged, which it could report.
- **Not tried.** It was found too late for a fix. A damaged copy can be made a flaw. A lost one needs a second witness that no late write can replace.
- **Test.** The expected failure `late_progress_hides_lost_copy`, which imitates the late write by putting an earlier progress back. A damaged copy did not show it there. That was seen once, after a kill within an upload, and has no script.
