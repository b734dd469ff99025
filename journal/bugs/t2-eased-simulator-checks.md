# T2. Checks of the simulator that had been eased

**Found by** a reading of the history for tests that were changed after they had failed.

| Commit | Easing | Outcome |
|---|---|---|
| `80b28dd2`, `07c3f89d`, `b29fb813` | old failing scenarios played without ranges, timers, batches and moves | Restored. The scenarios of mended bugs play both ways |
| `b29fb813` | any eviction was excused once a partition had made more records than fit | A record may be gone only if the records that are no older do not fit. A cancelled move's records still count, since its target does keep them |
| `b4420434` | any gap in a change log was excused, for ever, after a transfer or dropped entries | Only a gap that ends before the replica next served. The excuse up to the trim stays: before that commit, one trim excused every gap |
| `7dc2aa77` | a page's ended records were not compared between replicas | They are compared until some partition may have evicted a record. From then on replicas differ by design |
| `14aa5450`, `3dac6ca2` | seeds need not reach `note_returned` or `ran_in_streak`, and a scripted run counted for `hurried` | Restored: drawn seeds alone must reach all three. One seed in 61 stops sequencers beside dead peers, and one in 61 sends a steady load to the leaders while replicas stall. Of 20 such seeds each, 17 and 6 reached their path |
| `5dab0f98` | 155 frames a tick, not 145 | That commit made pongs leave at once, on purpose. The limit is 145 again, for all frames that hold anything else |
| `9724f53f` | pages of at least 512 bytes, not 64 | Not restored. A page of 64 bytes holds one record, and a move takes at most one step an epoch, while a seed's load can make several records an epoch. The check of a move's lock that the commit dropped was not reviewed |
| `26971881` | pages of at most half the sent log's share | Not restored. It applies only above 16 KB, and a real page is a far smaller part of the least share |

Two tests in `open_seeds.rs` caught every panic, and so could not fail. They play the same draws, and excuse only the failure of their known issue. Each of those issues has expected failures that show it every time.
