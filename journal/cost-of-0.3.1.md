# What the fixes of 0.3.1 cost

**Under load the change feed is later.** A reader of the whole feed lags by 130 to 158 ms at p99, where it lagged by 44 to 96 in five runs of six, and by 154 in the other. With a backup and that reader, a trade takes up to 4% more CPU.
Checkout's waits, reads, watches, plain HTTP and the proxy are within the noise. No request failed, and every check passed.

## Method

The release `e34ee3ac` (0.3.0) and `5ef62b25` ran alternately, the release first, three times each. Both were built by `cargo build --release --workspace --locked --bins`, without a compiler profile.
The machine was a virtual one with 32 cores (AMD EPYC) and 128 GiB, and ran nothing else. The first series recorded Linux 6.18 and one ext4 disk. A second series, on a new such machine, looked again at the feed.

Each load had a new cluster of 8 partitions and 2 lanes, on loopback, without TLS or an added delay. Each run of the benchmark had a fresh seed, and its final check:

```sh
tools/experiment -- --players 200000 --rate 24000 --zipf 0.99 --warmup 3 --seconds 10
```

A cell lists all its runs in order. Waits are in ms. *CPU* is that of all sequencers and replicas, in µs for each committed trade, so it includes what the reads cost. **Bold is worse in every run than in any of the release.**

| Seconds for which the cores waited for their host | `e34ee3ac` | `5ef62b25` |
|---|---|---|
| first series, in runs of 97 s and about 600 CPU-seconds | 3.5, 0.9, 1.0 | 9.2, 0.5, 1.1 |
| second series, in runs of 37 s and about 170 CPU-seconds | 0.2, 0.2, 0.4 | 0.7, 0.3, 0.4 |

The generator was late by 1.2 to 2.2 ms at p99, which counts in the waits.

## Checkout, reads and watches

The fixes add [sampled comparisons of reads](bugs/r32-reads-are-compared.md), and a [review of late watches](bugs/r54-watch-on-hung-disk.md).

| Load | | `e34ee3ac` | `5ef62b25` |
|---|---|---|---|
| trades alone | p50 | 7.8, 8.2, 8.2 | 8.2, 7.8, 7.9 |
| | p99 | 15.2, 15.8, 15.8 | 16.1, 15.3, 15.4 |
| | CPU | 158, 171, 173 | 174, 163, 163 |
| with strict reads: `--reads 2 --watchers 10000` | trades' p50 | 8.8, 8.5, 8.5 | 8.6, 8.1, 8.7 |
| | trades' p99 | 16.7, 16.0, 16.0 | 17.0, 15.5, 16.9 |
| | reads' p50 | 8.3, 8.0, 8.1 | 8.2, 7.7, 8.2 |
| | reads' p99 | 13.1, 12.4, 12.5 | 14.2, 11.9, 13.1 |
| | watches' lag, p50 | 0.6, 0.8, 0.5 | 0.7, 0.5, 0.7 |
| | watches' lag, p99 | 7.5, 7.3, 7.0 | 7.7, 3.8, 7.5 |
| | CPU | 237, 233, 226 | 252, 213, 252 |
| the same with `--read-age-ms 1000` | trades' p50 | 8.1, 8.2, 8.0 | 7.6, 7.8, 8.4 |
| | trades' p99 | 15.4, 15.6, 15.4 | 15.0, 15.1, 16.0 |
| | reads' p50 | 1.3, 1.3, 1.3 | 1.2, 1.2, 1.3 |
| | reads' p99 | 3.9, 5.1, 4.4 | 3.4, 2.9, 5.8 |
| | watches' lag, p50 | 0.7, 0.6, 0.7 | 0.7, 0.8, 0.7 |
| | watches' lag, p99 | 7.1, 7.3, 7.2 | 4.1, 6.6, 7.1 |
| | CPU | 325, 306, 314 | 315, 313, 337 |

No watch needed a further fresh copy. Beside strict reads the median CPU is 8% higher, but the lowest of the six runs is also `5ef62b25`'s. Three runs cannot tell a cost of that size from noise.

## The backup and the feed

`tools/experiment --backup-and-feed` adds recording, a backup to a folder and a reader of the whole feed, whose lag counts from the time of the transaction's epoch.
A *probe* put new keys by HTTP, one at a time, and timed each from its answer to its line in `lockstep changes --json`. It paused at random for up to 60 ms under load, which gave about 200 samples,
and for up to 400 ms on an idle cluster with recording and a backup, which gave 40 to 66. Every key arrived.

| First series | | `e34ee3ac` | `5ef62b25` |
|---|---|---|---|
| under load | trades' p50 | 8.2, 8.4, 8.3 | 7.9, 7.9, 8.6 |
| | trades' p99 | 16.0, 16.2, 16.0 | 15.4, 15.6, 16.5 |
| | CPU | 212, 231, 222 | 209, 214, 237 |
| | the whole feed's p99 | 154, 44, 94 | 147, 140, 130 |
| | the backup's worst lag, s | 1.0, 1.0, 1.0 | 0.9, 1.0, 1.1 |
| there, the probe, by a second reader with `--prefix probe` | p50 | 70, 69, 74 | **83, 86, 85** |
| | p99 | 112, 113, 128 | **154, 160, 146** |
| | longest | 127, 116, 131 | **177, 218, 149** |
| idle, the probe with `--prefix probe` | p50 | 112, 116, 99 | **133, 133, 137** |
| | longest | 166, 235, 172 | 319, 219, 200 |

The second series measured for 15 s, and had no probe under load.

| Second series | | `e34ee3ac` | `5ef62b25` |
|---|---|---|---|
| under load | trades' p50 | 8.4, 8.3, 8.7 | 8.6, 8.6, 8.5 |
| | trades' p99 | 16.2, 16.0, 16.6 | 16.5, 16.5, 16.3 |
| | CPU | 221, 219, 224 | **232, 229, 228** |
| | the replicas' CPU-seconds | 37.5, 37.7, 37.0 | **40.5, 39.6, 39.9** |
| | thousands of frames a second | 20.0, 18.6, 20.0 | **21.5, 21.5, 21.5** |
| | the whole feed's p50 | 39, 38, 85 | **103, 99, 108** |
| | the whole feed's p99 | 45, 44, 96 | **156, 145, 158** |
| | the backup's worst lag, s | 1.0, 1.0, 1.0 | 1.0, 1.0, 1.0 |
| idle, the probe without a filter | p50 | 129, 124, 127 | 123, 118, 100 |
| | longest | 193, 190, 226 | 183, 227, 177 |

**The likely cause** is that [the change log takes only agreed epochs](agreed-epochs.md). That comes from reading the change, and not from a trace. An entry now waits for a sibling's hash, and siblings [trail](trailing.md) by design.
The questions and their answers would also explain the added frames. The release's lag differed threefold between clusters, perhaps by whether its reader had met a trailing replica.

All six runs of `5ef62b25` are above the 100 ms that `tests/speed/run.py` allows the feed at its own, heavier load. Idle, the two series disagree: the reader with a prefix was about 20 ms later, and the one without was not.

## Plain HTTP

Every call now passes [one door](one-door.md). 24 Python processes, each with one connection and one random key, called in a closed loop for 3 s a row, so these waits do not compare with those above.
They added to the key by `POST /v1/update`, and then read it by `GET /v1/keys`, strictly and with `max_age_ms=1000`. Every add committed, and every read gave the number of adds.

*CPU* here is µs a call: of all six sequencers, with their idle work, for direct calls to a lane's leader, and of `lockstep proxy` alone for the others.

| Call | | `e34ee3ac` | `5ef62b25` |
|---|---|---|---|
| direct, add | calls a second | 4,567; 4,516; 4,646 | 4,701; 4,421; 4,618 |
| | p50 | 5.07, 5.08, 5.02 | 5.03, 5.09, 5.04 |
| | p99 | 9.66, 9.80, 8.95 | 8.98, 9.91, 9.59 |
| | CPU | 427, 443, 404 | 393, 454, 427 |
| direct, strict read | calls a second | 4,779; 4,671; 4,759 | 4,782; 4,726; 4,738 |
| | p50 | 5.00, 5.04, 5.01 | 5.01, 5.02, 5.01 |
| | p99 | 6.43, 9.23, 7.01 | 6.51, 8.22, 8.36 |
| | CPU | 380, 431, 396 | 372, 402, 416 |
| direct, bounded age | calls a second | 18,284; 19,045; 18,682 | 20,629; 18,248; 19,632 |
| | p50 | 1.26, 1.22, 1.23 | 1.13, 1.25, 1.20 |
| | p99 | 2.30, 2.13, 2.30 | 1.93, 2.37, 1.98 |
| | CPU | 181, 180, 183 | 162, 188, 175 |
| proxy, add | calls a second | 4,312; 3,607; 3,807 | 4,283; 3,769; 3,693 |
| | p50 | 5.19, 5.70, 5.49 | 5.19, 5.52, 5.63 |
| | p99 | 10.22, 11.29, 11.08 | 10.48, 11.20, 11.23 |
| | CPU | 76, 93, 88 | 80, 91, 92 |
| proxy, strict read | calls a second | 3,889; 3,590; 4,082 | 4,034; 3,595; 3,904 |
| | p50 | 5.40, 5.78, 5.29 | 5.31, 5.73, 5.41 |
| | p99 | 10.95, 11.05, 10.61 | 10.61, 11.25, 10.81 |
| | CPU | 74, 82, 73 | 72, 81, 78 |
| proxy, bounded age | calls a second | 14,642; 14,782; 15,801 | 15,559; 14,985; 15,818 |
| | p50 | 1.61, 1.58, 1.46 | 1.50, 1.56, 1.46 |
| | p99 | 2.65, 2.68, 2.52 | 2.53, 2.62, 2.50 |
| | CPU | 68, 67, 63 | 64, 67, 63 |

## Not measured

Loads near capacity, a delay between nodes, faults, items of real size, and a secure cluster, whose guards also check tokens. The probe and the HTTP callers were throwaway scripts, and are not in the repository.
