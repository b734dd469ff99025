# V17. Cached rows that outlive their neighbours could take a replica past its budget

**How it showed.** In an attack on [V16's fix](v16-large-values.md). A writer puts 40 MiB of values of one size, deletes all but two in each 64 KiB, and goes on to the next size. It keeps reading the rest, or they would be evicted.
With 30 MiB of data, all three replicas took about 550 MiB of a budget of 512. `7b5c920` does the same, so the fix did not cause it.

**Cause.** The cache counts rows' bytes. Mimalloc keeps blocks of up to 8 KiB in pages of 64 KiB, each for one size, and cannot return a page while one block is in use.
So each size can hold as much as the cache's whole share, and there are about thirty sizes.

**Fix.** For each byte that the cache allocates, it copies two older ones to new memory, going round all its rows and keys (`Cache::relocate`). The copies fill whole pages, and the thin ones are freed.
So nothing stays in place while more than about the cache's size is allocated. The script now peaks at about 210 MiB.

**A hole in the first fix.** It copied one byte for each. A writer who filled new tags, and emptied each once it had been moved, then stayed ahead, and the round hardly ended (`a_writer_cannot_stay_ahead_…`).
On real processes that load took at most 266 MiB. Long tags took 319, long missing keys 230, and overwrites with one byte 192.

To take small blocks from the C library was tried first, and cleared the script. But that library shrinks a block where it is, so overwriting values of 4,000 bytes with one byte passed the budget.

**Test.** `what_stays_in_the_cache_moves_to_new_memory_…` in `state/cache.rs`, and `sparse_rows_memory.py`.

**Cost.** Two more copies of each byte that is loaded, or that takes new memory when it is written. A turn of the replica copies about a megabyte at most.
A cache that has room [now rests between rounds](../busy-inventories.md).
