# Ranges

**Problem.** A prefix gathers all its rows before its transaction runs. In a trial of a real game, a leaderboard, a list of auctions and the deletion of a player all aborted at 17,000 rows.

## The access

Fingerprints hash the encoded accesses, so `Access` can gain no field. A boxed start key in a new `AccessKind` would have cost that type its `Copy`, on checkout's path. The start always begins with the prefix,
so it takes the key's place, and the new variant holds six bytes: the prefix's length, the limit, the direction and whether the page is written. An access is no larger than before.

The price is that `key` is no longer the prefix. One place was missed: `Lend::summed_keys` searched upwards from it, and so took a lent row for a sum under a reversed range. The simulator showed wrong hashes in 3 of 177 seeds.

**Writable pages** were not in the first design. Without them, "take the first job" declares the first row's key, and every commit makes all other callers stale. With them, deleting a tag is one mutation in a loop.

**A page after the call's own deletions.** The options were argued, and not built.

| Option | Why not |
|---|---|
| Give a short page | A procedure would take it for the last |
| Abort only if a deleted key was on the page | It works in tests, and fails when a player of the top ten moves |
| **Demand one more row for each deleted key of the range** | |

## Shared loans

A loan's earlier users may delete the first rows of a later one's page. The first design lent each range its limit beyond *all* rows already lent. Then 100 readers of a top 20 in one epoch would borrow 2,000 rows.
Now only rows that an earlier user may write are stepped over, so they borrow 20. With the rows of earlier writable pages not stepped over, 4 of 250 seeds failed.

A page that is too large at home may fit at the host, after others have put small rows before it. So it is never left out, and ends just past the allowance. Each range may thus add an allowance to the loan, which is why a
transaction has at most 16: that many prefixes could already do the same.

## Timings

`tests/speed/pages.py`, with two partitions and the clients on four cores, and data in memory. The machine's load was about 80 on 32 cores, so only large differences count. One run; medians in ms, and single
samples for deletions. The clients' times include a pipe and JSON.

| | HTTP | Program | Python | Go | Rust |
|---|---|---|---|---|---|
| 20 of 100 rows | 3.5 | 27.9 | 4.9 | 4.9 | 4.9 |
| 20 of a million | 2.6 | 33.5 | 5.0 | 5.0 | 4.9 |
| the same, not cached | 3.2 | 33.9 | 5.1 | 4.9 | 5.0 |
| the same, lent | 3.2 | 32.3 | 5.1 | 4.6 | 5.1 |
| 16,000 of a million | 33 | 71 | 42 | 42 | 43 |
| delete 100 rows | 11 | 37 | 14 | 5 | 9 |
| delete 50,000 | 387 | 360 | 371 | 333 | 278 |
| set a timer | 5.1 | 27.5 | 5.2 | 4.8 | 4.2 |

An earlier run, on RocksDB and at a load of 170, gave 4.4 to 6.9 ms for a page of 20, and 481 to 628 ms to delete 50,000 rows.

The program pays for starting and connecting. `lockstep --version` alone took 14 ms, most of it in the kernel and the loader. That was left.

**The worst gap is a page behind 900,000 deleted rows, and it is open.** It took 11 ms if cached, and 98 and 82 ms after two restarts. The store keeps a deletion until it merges all its layers.

On RocksDB the same page took 919 ms. Its collector that compacts a table with a long run of deletions cured that in a test of the store alone, and went when RocksDB was replaced. The present store would need to merge
one range of keys through all its layers. Merging it whole for each such run would rewrite gigabytes.

## Left open

A declared key that sorts before a range's rows moves all of them in the workspace. With 4,096 such keys and 12,000 rows that is gigabytes of copying, by arithmetic, and no fuel pays for it.
