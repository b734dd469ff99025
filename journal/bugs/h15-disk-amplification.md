# H15. All three replicas outgrew the disk that the documents ask for

**How it showed.** Items changed hands, so the data never grew. All three replicas stopped with a full disk of 2.5 times the data, and did so again after a restart (`tests/bugs/disk_outgrows_sizing.py`).

**Cause.** Universal compaction keeps dead rows until they are up to twice the data, and then rewrites the whole store in one step, which needs room for the data once more.

**Fix.** Levelled compaction, with files of 16 MB and up (`storage/src/state.rs`). Dead rows are about a tenth of the store, and a step rewrites a few files. So the extra room that a step needs
does not grow with the store, and no step holds the compaction thread for minutes.

| With the script's 122 MiB of data | Peak, as a multiple of the data |
|---|---|
| universal, as it was | 3.3 |
| universal, with 25% of dead rows at most | 2.5 |
| the same, with RocksDB's incremental steps | 2.6 |
| **levelled** | **2.2**. A store this small is still rewritten in one step. Larger stores were not measured |

The base level is now [larger where the disk has room](../real-size.md).

**Test.** `items_that_change_hands_leave_few_dead_rows_on_disk` fails with the old options at its tenth commit.

**Cost.** With `examples/disks.rs` and items of 100 B, a stored row takes 2.06 µs of CPU and not 1.45, and the store writes 2.3 GB and not 1.2. [Earlier measurements](../storage.md) suggest
over twice the CPU for larger stores. Bulk loads of new rows at 60 and 150 MB/s, for 30 and 20 s, went as well as before. The peak throughput was not measured again.
