# The fleet at its real size

## The questions

A partition of 10 GB takes up to 60 GB on its three replicas, which is more than our machine's disk. So [its trials](own-tables.md#at-full-size) kept two replicas in memory, and shared one disk and one page cache.
These need separate machines:

1. **Does one partition hold** on three machines of one core, 4 GiB and 20 GB of disk? How busy are they, and how long do catching up, export, backup, restore and a split take? That needs three such machines for each trial.
2. **Does a backup of 200 partitions** keep up at Kestrel's peak, and survive a power cut of all? That needs [the thirty machines](thirty-machines.md).
3. **Does the whole fleet hold** 2 TB at 400,000 trades/s with the drop, and through failures? Nothing smaller has 600 disks whose slowest read counts, or a drop's host on one core with buyers on 199 other partitions.

## Filling and checking terabytes

A lane takes about 100 MB/s, so loading through the API would have held the fleet idle for over half an hour, and each of the benchmark's two censuses for about as long.

- **Each host builds its own store** (`crates/cli/examples/fill.rs`), with the builder that a restore uses. That took 30 to 83 s for 10 GB on one core. So these runs say nothing of loading through the API, but for the import below.
- **`--sample-data` lists every player's items by name,** and reads the data of one player in a hundred. Each replica still scans its whole store, which takes two to four minutes.

## One partition

Six groups of three machines, with one core and 4 GiB each. A group's three sequencers and its generator shared a fourth machine. The machines' network tunnel takes 5 to 15% of the core, and a read of the disk about 40 µs of it.
Each trial ran once, on the first build that was ready for it. [The report](../docs/performance.md#one-partition-of-10-gb) has the figures.

The trials found five defects that one large machine had hidden. Four need a replica that is slower than its siblings, and admission follows the quickest.

| What was seen | Cause | Change | Tried again there? |
|---|---|---|---|
| During a census, slower replicas never finished their oldest epoch, and stopped serving | Scans were read newest first | Oldest task first | Yes. They lag, but advance |
| Those replicas then took many minutes to catch up | Eviction stepped over 60,000 pinned tags in every turn (41% of the core), and the report of stuck locks went through them all (25%) | [Both are cheap now](loads-at-once.md) | On the fleet |
| **Two lagging replicas were killed for lack of memory,** at 3.9 GB, in a census after a drop | Tasks that had part of their rows were not bounded | [A window for each payer](loads-at-once.md) | No. A unit test shows the growth, but a cluster of 1 GB did not |
| A replica that lagged during a split never recovered | Queued tasks of moves were compared in pairs | [They are indexed](moves.md) | No, only with 2 GB |
| Merges never rested, and 5% of the trades were refused beside an export and a backup | The disks had 24 GB free but a size of 252 GB, mostly reserved. A store keeps a twentieth of the size free | Reserved blocks are no part of the size, as in `df` | The plain load, but not the export or the backup |

**Large items miss the aim of 60% busy.** For the first four minutes the process took 35 to 38% of the core. The merge of the whole store then began, and went on for good at about 100 MB/s.
Nearly all of its 30% is the kernel's, for the page cache. Direct reads and writes for merges of large values are the thing to try. Our earlier trial was too short to get that far.

**A replica that was 30 minutes behind took 279 s to fetch its state,** and about 320 s to serve. The trades ended after 240 s, and the census followed. The donor's core was full, and sent 60 MB/s.
Only two donors, or whole tables in place of rows, could halve that.

An empty replica with 200 small items a player fetched its state in 150 s. Our script started it late, so its donor was running the census and not the trades.

## 471 machines

No more than 500 machines could be had, so the fleet had 157 partitions, 24 sequencers of six cores and four generators. [The report](earlier-figures.md#471-machines) has the figures.

- **Loans of 6 KB items filled the network.** Each sequencer sent about 130 MB/s through its tunnel, and a hop took 7 ms. Leaders changed about 800 times. Large row sets should go straight between replicas.
- **The drop collapsed to 3,000 claims/s,** although its host's core was not full. The host stayed 165 epochs behind, and kept asking for late row sets. A drop needs every partition of a pipeline, and some always lagged.
  The branch `widedrop` mirrors a lagging replica, which halves simulated waits. The simulator did not reproduce the collapse, so that is not merged.
- **Nine machines were lost.** Three were replaced on empty disks, and caught up. One was a generator, so the totals of coins could not be pooled.

A second run, of `267afb84` with 50 items of 1 KB, had a median of 32 to 42 ms and a p99 of 70 to 108 at the sequencers. Its one sample of the drop had nearly all claims refused again, so congestion is probably not the cause.
Its report and check were not fetched before the machines were taken back. The second question was never run.

## One machine, against `e1107c4f`

In turn with the report's runs. `a27f4ec4` and `05f85b6` gave no result there, probably because our script cut their builds short.

| | `e1107c4f` | `267afb84` |
|---|---|---|
| 250,000/s on 8 cores | 42, 61 ms; 1.2% failed | 49, 29, 28 ms |
| its CPU-seconds a million | 27.9, 25.9, 30.4 | 26.7, 27.0, 26.8 |
| at Zipf 0.99, failed | 1.4% | 2.4%, 10%, 0.1% |
| 24,000/s: CPU-seconds a million | 202 | 161, 161, 158 |
| beside the drop: trades; claims | 27; 30 ms | 13 to 15; 15 to 17 ms |

`make compare` on `267afb84` committed all of 200,000, 200,000 and 160,000 a second, at p99s of 18, 38 and 21 ms. PostgreSQL committed 16,100, 4,990 and 1,071.
Of 29,950 seeds from 3000000 on, 48 failed on that commit, none by a wrong answer. With the earlier builds, that makes 45,625 seeds and 69 failures.
