# Our own tables, in place of RocksDB

## The problem

Three misses had one cause. Trades of 6 KB items overloaded a replica of one core, chosen ids cost 1.4 to 1.8 times the CPU of dated ones, and storing a small trade took over 2 µs. All three were compaction.
A checkpoint's keys are random, so levels rewrite each entry about ten times, and a [witness for each key](bugs/r2-changed-row.md) doubled the entries and the reads.

## The design

`storage/src/state` has the details.

- **Tiers that merge in steps.** RocksDB's universal compaction writes little too, but needs room for the store twice. Our merge saves its place after each table, and frees the inputs that it has passed.
- **Five families of keys,** merged apart. Receipts never die, records all do, and large values would be dragged along by the rows.
- **Dead bytes are estimated.** A commit looks up 96 of its keys in each family. So a bulk load, which replaces nothing, sets off no full merge, and a deletion weighs what it deletes.
- **A witness for each block.** The block ends with the next block's first key, so it proves absence by itself, and the index need not be trusted. Each line of a filter and each table's bounds have checksums that are checked at every use.
  A block is checked after use too, and its checksum is computed from a second copy. Tests flip bits in all of these. A cursor's own few variables are guarded only by checks of key order, where a witness for each key covered them too.
- **The manifest is replaced whole.** That removed the copy of RocksDB's manifest tail, the second names of tables, and the compaction filter that slept.
- **Snapshots hold files,** not versions of rows. Once they hold a tenth of the store, merges leave their tables alone. What is overwritten then stays until they end,
  so a long snapshot costs as much disk as is written meanwhile. A starved donor with 600 MB of data reached 1.7 GB.

## The trial

One program gave each engine the same checkpoints: `engines.rs`, in the commit "Keep the trial of RocksDB against our own tables". It has 1.25 GB of data, with checkpoints and caches in proportion.
Reads follow on a disk, with the page cache emptied. These are single runs, eight at a time, beside two loaded clusters on 32 cores. *Bare* is RocksDB without witnesses, which is less safe, and shows their part.

| For each trade | Writing, µs | KB written | Peak disk, GB | Cold reading, µs | Read calls |
|---|---|---|---|---|---|
| **8 items of 6 KB** | | | | | |
| levelled, as it was | 169 | 61 | 1.57 | 342 | 2.4 |
| levelled, multiplier 4 | 135 | 47 | 1.78 | 425 | 3.0 |
| universal | 90 | 25 | 2.75 | 470 | 4.2 |
| universal, incremental, 40% dead | 98 | 35 | 2.18 | 422 | 3.1 |
| blob files, cutoff 2% | 147 | 21 | 2.28 | 241 | 1.2 |
| blob files, cutoff 10% | 242 | 38 | 1.65 | 193 | 1.2 |
| bare, universal | 46 | 23 | 2.81 | 147 | 1.7 |
| bare, blob files, cutoff 2% | 78 | 14 | 2.76 | 146 | 11.6 |
| **ours** | **49** | 23 | 1.85 | **186** | 4.2 |
| **200 items of 250 B** | | | | | |
| levelled | 33 | 4.0 | 1.71 | 500 | 5.6 |
| universal | 27 | 2.9 | 1.79 | 552 | 5.5 |
| bare, levelled | 22 | 3.2 | 1.52 | 251 | 2.6 |
| bare, universal | 8.6 | 1.3 | 1.53 | 218 | 2.7 |
| **ours** | **4.8** | 1.2 | 1.62 | **146** | 3.1 |
| **500,000 packs** | | | | | |
| levelled; universal | 3.3; 2.6 | 0.29; 0.26 | 0.37; 0.52 | | |
| bare: levelled; universal | 1.8; 1.6 | 0.23; 0.19 | 0.29; 0.41 | | |
| **ours** | **1.4** | 0.21 | 0.28 | | |

Writing and reading together take 235 µs against RocksDB's best 388 with large items, and 151 against 533 with many. **Most of the CPU gain is the witness's,** which RocksDB cannot give by the block.
Bare universal compaction is as quick as ours with large items, but takes 2.2 times the data on disk. RocksDB makes fewer read calls there because its cache holds all the wallets, and we cache no rows.

## At full size

One run on 32 cores, with one partition of 10 GB and 2,000 trades/s. Each replica had one core. One replica of each cluster was on the disk, with its page cache cut so that it had 4 GiB in all (`tests/speed/machines.py`).
**Its siblings' folders were in memory,** for lack of disk, so donors read nothing from a disk. The outage was 3.2 and 3.5 million trades at a higher rate, where 30 minutes have 3.6.

| | 8 items of 6 KB | 200 of 250 B |
|---|---|---|
| busy, on the disk | not measured | 32% |
| busy, in memory | 36% | 47%, during a merge |
| read calls for a trade's rows | 3.1 | 2.0 |
| loading: seconds, GB written, peak GB | 100, 19, 10.4 | 217, 29, 13.1 |
| peak GB of the whole run | 15.7 | 13.5 |
| an empty replica serves after | 64 s | 85 s |
| one that is behind | **over 200 s** | **127 s** |

Loading many items left the replica on the disk too far behind, and it had to fetch state. Admission follows the quickest replica, and an archive holds 2 GB.

### A replica that is behind

- With large items nearly every row differed. Each reply ended early, so the recipient scanned its rows up to four times. Replacing them wrote 32 GB, where an empty replica wrote 11.
  A recipient now empties its store if most of its first rows differ.
- With many items few differed, and the comparison took 102 s with both sides about 60% busy, since two streams waited for each other's scans. Rows now have four streams, and a loose row's
  weight serves as its digest, which halves the recipient's hashing.

**Neither change was run at full size.** With 600 MB of large items, on an overloaded machine, the replica served after 10 s, and its transfer threads took 1.3 CPU-seconds. Without them it had not served after 34 s and 5.0 CPU-seconds,
though a sibling was fetching too in that run. A donor that dies still makes the comparison begin again.

160,000 trades/s on one partition of 200,000 players, in memory, with one run of each. Both were at the executor's limit, and refused 1% and 4%.

| µs a trade | Whole cluster | One replica | Its checkpoints | Its compaction |
|---|---|---|---|---|
| dated ids | 30.9 | 6.6 | 0.37 to 0.43 | 0.13 to 0.18 |
| chosen, with about 50 to 60 million receipts | 35.8 | 7.8 to 8.2 | 0.81 to 0.86 | 0.35 to 0.69 |

That is **1.16 times**, and 1.25 on a replica alone. Receipts kept their keys, so a slot's are still one range. The scan that rebuilds their filter no longer decodes them or reads witnesses. It was not timed again.

## Small disks

The scripts of H15 and H19 are all clear, in one or two runs each, and that includes the two that showed H19. `burst_fills_small_disks.py` read RocksDB's log. It now watches for checkpoints that stop, and so still finds the bug with RocksDB.

## Wrong guesses

- An index block has the format of any other, and so passed for a block of rows once a bit of the index's depth had flipped. The test that flips bits in memory found it.
- We expected blob files to be RocksDB's best answer for large items. They read well, but collecting them costs as much as levels do.

## Not tried

- Measuring a sequencer's syncs beside checkpoints on one disk. A writer has at most 1 MiB on its way there, but that size is a guess.
- Stubs that name a body by its digest, so that a trade writes no body at all. Storing and merging are now 24 of that trade's 181 µs.
- Another `pack_bytes`. An entry is now cheaper beside a byte, so the best limit can only have fallen, and checkout's packs are far below it.
