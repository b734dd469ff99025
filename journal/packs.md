# Packs: a small tag is one record

## The problem

A profile of `a27f4ec4` put 7.0 of a replica's 17.7 µs a trade in RocksDB's compaction, and 2.0 in the checkpoint. RocksDB's work goes by entries, and a trade
wrote eight: four rows and their witnesses. A trial that stored each small tag as one entry saved 32% of a replica's CPU.

Players with real inventories had a cost of their own. A tag's first load scanned 4 KB, to learn which keys do not exist. A scan looks in every level, twice
with witnesses, and for a large tag it nearly always stopped short of the wanted keys.

## The design

- A tag of up to 512 bytes is a *pack*: one entry under the tag's empty key, and one run of bytes in the cache. It has one checksum and one witness. Any other tag is *loose*.
- The write that overfills a pack puts the pack's deletion and all its rows in the same write buffer, so one checkpoint changes the form. A loose tag that is wholly
  cached is packed again once it takes half the limit. One that is cached in part stays loose, which costs time and nothing else.
- Hashes stay per row. So the form is no part of the state, replicas may differ in it, and a state transfer needs to know only a pack's weight.
- A pack joins the write buffer when another is written. Copying all changed packs at the checkpoint would copy a hot one only once, but would stall the executor for a cache miss on each.

**The first load** reads the pack. If there is none, it reads the key that the transaction wants, and a row there proves that the tag is loose. Only if both are absent does it scan.
The other option was a marker under the empty key of each loose tag. It would save new tags the scan. But it costs each cold loose tag a real read where a filter now answers,
and nobody could delete it, because a tag that is cached in part does not know when it is empty. It was not built.

**The race that is new:** a load of a key waits in its queue while the tag is packed, stored and evicted. It then finds no row, which must not be taken for absence.
So a load that finds nothing cannot create a tag's cache entry, unless it is the first load.

**The limit** of 512 bytes is from arithmetic, and was not tuned. Each write stores the whole pack again, and compaction of 6 KB items costs about 6 ns a byte. At 500 bytes, two
packs cost what the trade's saved entries did. The trial's limit was 1,024.

## Measurements

The machine had a load of 100 to 300 on 32 cores, and the builds had no profile, so only ratios count. Data was in memory. Figures are CPU time for a trade on one replica, in µs.

**Packs alone,** with whole keys. Two clusters ran side by side, once, with 200,000 players and 15,000 trades/s. Each refused 1 to 2%.

| | Executor | Checkpoint | Compaction | All | Bytes written |
|---|---|---|---|---|---|
| before | 12.5 | 2.9 | 7.0 | 22.5 | 824 |
| packs | 13.2, under `perf` | 2.6 | 2.6 | **18.6 (−17%)** | 623 |

That is half of the trial's 32%. Compaction fell by 62% against its 71%, but at this low rate the executor's fixed costs weigh more, and the trial left the tag out of its keys.

**Two further steps.** Separate clusters differed by more than these gains, so three builds ran as the three replicas of one partition, on one core, at 10,000 trades/s. There were two runs.

| | Executor | Checkpoint | Compaction | All | Bytes written |
|---|---|---|---|---|---|
| packs | 16.0, 14.9 | 2.3, 2.5 | 3.3, 2.8 | 21.5, 20.3 | 750, 719 |
| and rows hashed in batches | 14.9, 14.2 | 2.4, 2.4 | 3.3, 2.9 | **20.6, 19.5 (−4%)** | 743, 745 |
| and keys without `{tag}` | 14.7, 13.9 | 2.0, 1.9 | 3.3, 2.8 | **20.1, 18.6 (−3 to −5%)** | 633, 628 |

**Real inventories,** side by side, once, at 500 trades/s with an 8 MB cache of rows. These tags are loose, so the gain is that of the first load.

| | Loads: before, after | All: before, after | Read calls, with compaction's |
|---|---|---|---|
| 6,000 players with 8 items of 6 KB | 447, 277 | 973, 782 | 18.8, 19.1 |
| 4,000 players with 200 items of 250 B | 261, 177 | 666, 484 | 13.1, 8.3 |

A cold trade now finds three entries with small items: two wallets and the item. A large item has a stub as well, which makes four. **Each also has a witness to read,** and the two
packs and the buyer's new key are looked for in filters. So the goal of three reads holds for rows, and not for the disk.

## Hashing in batches

A trade hashes six rows, each within one block of BLAKE3, and one block is a chain of dependent steps. `model/hash_batch.rs` runs sixteen side by side. The `blake3` crate cannot: its
wide code takes only whole blocks. Each hash carries its slot, so the additions to the slots' sums, which miss the processor's cache, overlap too.

The trial also batched the idempotency record, and had the scheduler say when an epoch changed. Here the batch is private to `RowHashes`, and every read of a sum finishes it.
Tasks that run on admission share one batch. A queued task has its own, with up to ten lanes empty. Rows of over 59 bytes, and records, are still hashed singly.

## Prefetching

What was left of the cache in the profile was waiting for memory: a tag's entry, its pack, its slot's sum and the end of its pile in the write buffer. Each now gets a prefetch instruction,
where the first two had loads whose results were thrown away. In mixed clusters the executor's time fell by 1.5%, 6% and 1%, which is barely above the 2% by which equal builds differ.
A fourth run is left out, because two of its replicas were still loading rows.

## Wrong guesses

- Whole keys in a pack looked simpler and nearly free. But they made the benchmark's packs longer than 128 bytes, where XXH3 and BLAKE3 both take another step.
- Comparing three clusters side by side showed batches at −15% and short keys at +19%. Both were the neighbours' noise.

## Not tried

- Stubs of large values inside a pack. A player with 8 items of 6 KB would be one entry and its bodies, and a cold trade three reads.
- An index whose buckets can be prefetched. Look-ups and insertions in `hashbrown` are about 8% of a replica's time, and it offers no way to fetch a bucket early.
- Witnesses hashed in batches. They take a fifth of the checkpoint's thread.
