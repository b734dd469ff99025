# H70. A replica fetched state for ever if each round outlasted the archive

**Found by** a reading of [this journal](h1-slow-replica.md), by a model.

**How it showed.** With 512 MB, some 45 MB of inputs a second, and syncs of 0.3 s on the returning replica, it began five transfers in 70 s and never served. It could have executed the load.

**Cause.** An archive's limit on disk was half the memory budget, however large the disk. The shortest round and the restore took longer than the inputs needed to fill that.

**Fix.** Beyond that limit an archive may take half of the disk's room, up to four times the budget. The same replica served after one transfer, within 15 s.

**Where else.** Simulated transfers that move under 100 bytes in a round trip are slower than their load, and still never end. A real reply has 4 MiB.

**Test.** `round_outlasts_archive.py`. Its first form, `replay_slower_than_load.py`, stores all that it sends and has syncs of 0.6 s. There the slow replica did not catch up with the fix either: its replay fell behind the load. No replica was kept away for 30 minutes.

**Cost.** Siblings can keep 16 GiB by default for a replica that is behind, where they kept 2.

**What remains.** The limit is eight times as far, and is still a limit. A replica that replays or fetches more slowly than the load writes never catches up. Only slowing the callers could change that.
