# H70. A replica fetched state for ever if each round outlasted the archive

**Found by** a reading of [this journal](h1-slow-replica.md), by a model.

**How it showed.** With 512 MB, some 45 MB of inputs a second, and syncs of 0.3 s on the returning replica, it began five transfers in 70 s and never served. It could have executed the load.

**Cause.** An archive's limit on disk was half the memory budget, however large the disk. The shortest round and the restore took longer than the inputs needed to fill that.

**Fix.** Beyond that limit an archive may take half of the disk's room, up to four times the budget. The same replica served after one transfer, within 15 s.

**Where else.** Simulated transfers that move under 100 bytes in a round trip are slower than their load, and still never end. A real reply has 4 MiB.

**Test.** `round_outlasts_archive.py`. Its first form, `replay_slower_than_load.py`, stores all that it sends and has syncs of 0.6 s. There the slow replica did not catch up with the fix either: its replay fell behind the load. No replica was kept away for 30 minutes.

**Cost.** Siblings can keep 16 GiB by default for a replica that is behind, where they kept 2.

**A replay slower than its load.** In `replay_slower_than_load.py` the load overwrites four rows. The write buffer kept every version, so the replica could run only 16 MiB of it for each checkpoint of several seconds.
A replica that waits for a slow checkpoint now keeps only each key's last write, if that frees half of the buffer (`WriteBuffer::squeeze`). It sorts on the executor's thread, which had nothing to run. The script is clear.

**What remains, and why no design avoids it.** Let callers store `w` bytes a second of new, random values, and let the replica's link or disk take `r < w`. To serve, it must hold all that has been committed.
Those values cannot be compressed or computed, so after `t` seconds it lacks at least `(w - r) t` bytes, whatever is sent and in whatever order. Only refusing callers could end that, and then one slow machine would set the pace of two sound ones,
against the promise that a slow replica is not waited for. The same holds for a processor that runs the load more slowly than it comes, as long as each replica executes it.

`tight_donor_never_finishes.py` with `CASE=outrun` shows a link that is too slow. That proof does not cover one case: a round of a transfer that lasts longer than the inputs need to fill an archive, which is up to four times the memory budget.
