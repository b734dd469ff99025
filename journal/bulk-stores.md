# Bulk stores, and hashes by slot

Migration, restore and the moving of slots all copy much of a store. Loading through transactions ran at 4 to 9 MB/s, which is 20 to 40 minutes for a partition of 10 GB. And
the state hash could prove no copy onto another shape, since it covers each partition's catalog and every id that it has ever recorded.

Figures are from one core of a shared, busy Xeon, on a virtual disk, one run each.

## The builder

A store keeps rows, large values, receipts and the witnesses of each in separate ranges of keys.

| Option | |
|---|---|
| ordinary checkpoints, of 64 MB of sorted rows each | Not tried. Each holds rows *and* witnesses, so every file spans the whole store, and compaction rewrites all of them several times. |
| a new interface for writing table files | Not needed. |
| **one commit for each 32 MB run of one range** | No two files overlap, so RocksDB ingests each into its last level. It needs only `StateStore::commit`, so the simulator's disk works too. |

| Rows | Built in | Read back in | Written to disk | Peak memory, with the test's own keys |
|---|---|---|---|---|
| 10 GiB, values of 1,000 bytes | 91 s | 44 s | 11.30 GB | 184 MB |
| 2 GiB, values of 100 bytes | 31 s | 15 s | 2.81 GB | 226 MB |
| 4 GiB, values of 4,000 bytes | 30 s | 14 s | 4.48 GB | 209 MB |

What is written is the rows with their checksums and witnesses, once. The time is nearly all CPU, and not the disk's: each byte is hashed twice, for its witness and for its slot. Rows of 100 bytes
would take 155 s for 10 GiB. That is within five minutes, so no second thread was added.

```sh
MEGABYTES=10240 VALUE_BYTES=1000 cargo test --release --workspace --test bulk -- --ignored --nocapture
```

`read_slot` finds a page's large values with a second scan, and not with one look-up each. Its first version counted a page's bytes while it went, and passed its bound when small rows
followed large ones. It now cuts the page once, at the end.

## Sums for each slot

A write has already hashed its old and its new row for the state hash. Its slot's sum and its epoch's rows hash cost one addition of 128 bits each, and the write buffer has already found the slot. That is
too little to measure on this machine, where equal runs differ by a tenth.

| Where to store 16,384 sums | |
|---|---|
| in the summary | 256 KB in every checkpoint, also of an idle partition |
| a row for each slot | up to 32,768 entries in a checkpoint, with witnesses, and compaction's cost goes by entries |
| **pages of 64 slots, without zeros, written only if changed** | nothing when idle, and at most 256 rows |

The sums are derived data, so a state transfer's final check gives them no weight. Instead a restore demands that they add up to the summary's rows hash, and a scrub compares each with its rows.

Receipts count in no slot's sum, because replicas purge them at different times.

## Who may see the rows hash

Callers see the state hash only masked, since two sums give away the hash of a row. Masked values do not add up, and the rows hash is useful only as a sum. Sealing each partition's
value, for a node to open and add, would have hidden it. But an admin can already read the cluster's secret from the charter. So the rows hash is unmasked, and only admins and backups get it.
