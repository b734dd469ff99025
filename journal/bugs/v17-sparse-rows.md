# V17. Cached rows that outlive their neighbours can take a replica past its budget

**How it showed.** In an attack on [V16's fix](v16-large-values.md). A writer puts 40 MiB of values of one size, deletes all but two in each 64 KiB, and goes on to the next size. It keeps reading the rest, or they would be evicted.
With 30 MiB of data, all three replicas took about 550 MiB of a budget of 512. `7b5c920` does the same, so the fix did not cause it.

**Cause.** The cache counts rows' bytes. Mimalloc keeps blocks of up to 8 KiB in pages of 64 KiB, each for one size, and cannot return a page while one block is in use.
So each size can hold as much as the cache's whole share, and there are about thirty sizes.

**Not fixed.** One fix was tried: to take small blocks from the C library too, which reuses a hole for any size that fits. The script then peaked at 242 MiB, at no cost in CPU that 15,000 trades a second could show.
But that library shrinks a block where it is. Values of 4,000 bytes that were each overwritten with one byte took a replica to 516 MiB after 147,500 rows, where mimalloc takes 164 after 199,500.
That is a simpler load than the script's, so the change was dropped.

No allocator that leaves blocks in place avoids every such pattern. The cache would have to copy its rows together from time to time, or give way when the process nears its budget. Neither was tried.

**Test.** `sparse_rows_memory.py` is the expected failure.
