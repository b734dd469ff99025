# V16. A replica passes the least budget under large values

**How it showed.** In the promise check, a replica took 586 MiB of a budget of 512. The load was calls, updates and reads of values of up to 256 KiB, and it needed no fault.
Three runs of 170 s without faults peaked at 471, 496 and 551 MiB on `36c62bc3`, and one on `7b5c920` at 344. A hostile run on 12 starved cores took a replica to 1,199 MiB of 1,024.

**Cause.** Freed memory, and no leak. A counting allocator showed 16 MiB in use in a replica of 284 MiB, and never more than 40.

- Mimalloc gives each thread a page for each size of block: 512 KiB for blocks over 10 KiB, and 4 MiB for blocks of 84 to 512 KiB. Only that thread can give a page up, even once another has freed all its blocks.
  That replica's threads held about 60 of the large pages. A replica starts up to 76 threads for its disk work as the load asks for them, which is why memory kept rising. A sequencer has up to 64 threads for its tokens, and the same fault.
- RocksDB allocates from the C library, which nothing asked to return memory. In a hostile run its heaps took 100 to 150 MiB, of which 15 were in use.

**Fix.** Blocks of 8 to 512 KiB come from the C library, whose free memory any thread can return, and the thread that returns mimalloc's now returns that too (`cli/memory.rs`).
Mimalloc keeps the small blocks, whose pages are 64 KiB, and the large ones, which belong to no thread. Small blocks have [another fault](v17-sparse-rows.md).

To build mimalloc without its 4 MiB pages takes a C flag, which a user's own `CFLAGS` would replace. To have idle threads give up their pages would miss those whose blocks are freed later.

**Test.** `what_idle_threads_allocated_is_returned_once_it_is_freed` frees 176 MiB, of which 8 stay resident. Without either half of the fix, 108 do.

| Highest memory of a replica, in MiB | Before | After |
|---|---|---|
| `idle_threads_memory.py`, of 512 | over 512 after 400 to 800 calls, in three runs of three | 187 after 4,800 calls |
| the load of `large_values_memory.py`, of 512 | 471 to 551 | 185 |
| every attack of `make hostile`, with `--memory-mb 512`, on four starved cores | 554 to 732 | 347 to 439 |
| the same with its own budget, 1,024, where memory is returned from 768 on | 1,199, once, on 12 cores | 537 to 768 |

The run that reached 1,199 MiB was not traced itself. In another starved one, a replica of 767 MiB had 222 in use, which is the same cause.

**Cost.** In two pairs of runs on a busy machine, 10,000 trades a second took 0 and 16% more CPU, and trades of 64 KiB items 8% more. The p99 was no worse.
The C library locks a thread's heap while it returns memory from there, or while another thread uses it, so a core can now wait for that. The program needs glibc.

That wait grows with the number of holes in the heap. A full cache of 9,000-byte values, of which every other was then deleted, gave these times on a busy machine:

| Cache | The core's wait at the first return | Later returns | Slowest of 50 payments a second, after the deletions |
|---|---|---|---|
| 512 MiB, the default | 100 to 130 ms | 30 to 50 ms | 28 ms |
| 2 GiB | 330 to 390 ms | 100 to 115 ms | 29 ms |

Payments did not wait, since the siblings returned memory at different times. With only one replica left they would. Sequencers' returns took 1 ms, with short logs. Larger caches were not tried.
