# What the fixes cost

The [fixes](README.md#bugs) that followed `7b5c920` put correctness before speed, and nothing was tuned afterwards.
These are three runs of each commit, alternately, on the quiet machine:
`tools/experiment --partitions 12 --lanes 4 -- --players 2400000 --rate 24000 --seconds 12`, without and with `--drop-rate 60000`.

| | `7b5c920` | `dd03634` |
|---|---|---|
| trades alone: median, ms | 6.0, 6.0, 5.9 | 10.2, 9.5, 9.2 |
| p99, ms | 9.3, 9.6, 9.4 | **35**, 23, 21 |
| the servers' CPU, s | 78, 78, 73 | 144, 132, 129 |
| beside the drop: the trades' p99, ms | 11.7, 13.5, 16.0 | **343, 107, 168** |
| the claims' p99, ms | 14.5, 20.4, 20.0 | **never, 128, 226** |
| the servers' CPU, s | 146, 143, 142 | 243, 227, 224 |
| claims refused as `hot_key`, of 720,000 | 0, 0, 0 | **17,537**, 0, **711** |

No trade failed. The host was busy during the first run of `dd03634`. Part of the way, `36c62bc` had a p99 of 96 to 255 ms beside the drop, and once refused 9,635 claims.
`af782ca`, earlier still, took 12% more CPU than `7b5c920`, and its p99 beside the drop was 31 to 36 ms.

Sequencers take about a third more CPU, and replicas over twice as much. A write to a log now takes two syncs, deputies store their wards' entries, each stored row has a witness, rows are hashed with BLAKE3, and replicas archive their inputs.
Each write of a client also waits for a round trip that [asks the time](bugs/r7-held-copy.md).
The build's [profile](../tools/pgo) had just been recorded.

**Where it goes.** These are single profiles of `7b5c920` and `082b1e3`, with two partitions on four cores of a busy machine.

- **A steady load costs replicas about a quarter more,** and sequencers 8% more (12,000 claims and 2,000 trades a second). A hot replica's main thread takes a fifth more. About half of that is BLAKE3 and checksums, and the rest is
  spread thinly. Its checkpoints take nearly three times as much. A drop of 60,000 a second was already close to all that one core can do, which is the likely reason for the waits and refusals beside it.
- **Most of the replicas' doubling is the benchmark's set-up,** which runs on into the measured seconds. With witnesses, reading and storing all players takes about twice the work. With 200,000 players a partition,
  their checkpoints and a compaction then took 40% as much again as the main threads of all nodes.
- **One part was a bug.** A replica that had fallen behind in that set-up [spent its time on reports](bugs/h3-report-kept-replica-behind.md), and stayed behind. The table is from after that was fixed.

## Won back on `7b07a064`

[The report](earlier-figures.md#checkout) has the runs. Beside `a27f4ec4`, in turn on the quiet machine:

| | `a27f4ec4` | `7b07a064` |
|---|---|---|
| 120,000/s on 8 cores: p99 in ms | 170 (0.3% refused), 240 (0.8%), 96 | 27, 39, 39 |
| its CPU-seconds a million | 64, 65, 62 | 48, 45, 45 |
| 24,000/s on 12 partitions: p99 | 16, 97, 16 | 13, 13, 14 |
| its CPU-seconds a million | 349, 351, 334 | 290, 278, 290 |
| beside the drop: trades | 42, 63, 58 | 42, 60, 69 |
| claims | 55, 88, 89 | 51, 82, 92 |

The host kept the first two runs of `a27f4ec4` and the first of `7b07a064` waiting for 11 to 20 s of CPU, and the others for 3 s. Each change's own gain is in [packs](packs.md), [the replica's path](replica-path.md),
[real size](real-size.md), [intake](intake-cost.md) and [epochs](epoch-cost.md).

**The drop did not improve,** although a claim costs its host 28% less in a harness. Nobody has looked at why. Its stages are the place to start.

## Checkout on `7b07a064`

On the quiet machine, with `make speed`. A cell lists all its runs, and waits are p99s.

| Load | Measured | Target |
|---|---|---|
| 8 cores, 1M players, 15% crossing, 120,000 trades/s | **27, 39, 39 ms** | 25 ms at 250,000/s |
| its CPU-seconds a million | **48, 45, 45** | 25 at 250,000/s |
| the same at 180,000/s; at 250,000/s | **118 ms with 0.04% failed; 15% failed**, for **40; 36** CPU-seconds a million | |
| at Zipf 0.99, 120,000/s; 250,000/s | **34 ms; 37% failed** | 25 ms at 250,000/s |
| claims on one key, with buyers on 12 partitions, 100,000/s; 200,000/s | **6% failed; 50% failed** | 25 ms at 200,000/s |
| 12 partitions, 4 lanes, 24,000 trades/s | 13, 13, 14 ms | 15 ms |
| its CPU-seconds a million | **290, 278, 290** | 175 |
| beside a drop of 60,000/s with bots: trades | **42, 60, 69 ms** | 15 ms |
| its claims | **51, 82, 92 ms** | 20 ms |
