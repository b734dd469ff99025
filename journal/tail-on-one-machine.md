# The tail on one machine

## The problem

On one machine the p99 was [no better than `fcd08019`'s, or worse](cost-of-a-tick.md#on-one-machine). The suspects were the API's naps and other small waits in the drivers.

**None of twelve changes was kept.** One helps, but needs a privilege. The naps are not the cause.

## The method

As in [the earlier trial](cost-of-a-tick.md#a-trial-of-eleven-changes-at-once), one program had all the changes behind switches, which it drew anew in each second. A fit of the logarithms of each second's p99 gives each change's own effect.
The program was `db1ed5e5` without a compiler profile, on an idle AMD EPYC of 32 cores, with [the report's loads](../docs/performance.md#against-020-on-one-machine). A cell has three runs of 40 to 70 s.
After the first trial, the worst 15% of the seconds were capped, since a few collapses had decided its fits on 8 cores.

| First trial: the p99, in % | 36 partitions | 8 cores, even, 200,000/s | Zipf 0.99, 150,000/s |
|---|---|---|---|
| *standard error* | 1, 2, 3 | 6, 18, 20 | 9, 7, 19 |
| no naps | −1, 5, 2 | −9, 32, −31 | 3, 5, −8 |
| the core lets no requests gather | 1, −2, 7 | 0, 8, 7 | 0, −9, −7 |
| the client lets no frames fill | −2, 3, 4 | −2, 22, 50 | 5, −8, −9 |
| active replicas have short time slices | −2, 4, −5 | 4, 30, 27 | −5, 11, −7 |
| trailing replicas run as `SCHED_BATCH` | 1, −4, 1 | −7, 13, 3 | 2, −6, 17 |
| their batches are 10 ms apart, not 30 | 0, 1, 3 | 3, −10, 16 | −6, −13, −5 |
| a round wakes four times as many threads | −1, 7, −2 | | |
| no writer threads | −2, −3, 1 | | |

| Second trial: Zipf 0.99, 130,000/s, in % | Median | p99 |
|---|---|---|
| *standard error* | 1 | 2 |
| no naps | −1, −1, 0 | 0, −1, −2 |
| the client lets no frames fill | 1, 0, −1 | 2, 0, −1 |
| active replicas have short time slices | 0, 1, 0 | −1, 1, 2 |
| batches 10 ms apart | 2, 1, 0 | 1, 0, −2 |
| **trailing replicas run as `SCHED_IDLE`** | **−6, −5, −7** | **−11, −9, −14** |

A thread cannot leave `SCHED_IDLE` without a privilege, and a replica that is needed must not starve. So the third trial sought the same gain by giving way between two turns of a batch.

| Third trial: the p99, in % | Zipf 0.99, 130,000/s | 150,000/s | Even, 200,000/s |
|---|---|---|---|
| *standard error* | 5, 6, 3 | 10, 9, 9 | 8, 8, 10 |
| a trailing replica yields | 4, −2, −1 | 0, −11, −9 | 13, 1, −9 |
| it sleeps for 20 µs | 5, −2, 0 | 8, 11, 13 | 2, −21, −3 |

`--epoch-ms 3` had runs of its own, of 8 s. With 36 partitions the p99 was 24, 28 and 29 ms, against 25, 27 and 27 in the trial. At Zipf 0.99 it was 37 and 56 ms, and one run refused 6% of the trades.

## Where the rest is

Two pairs of 30 s each on 8 cores, in which the host was quiet. In a third pair it was not, and both programs refused trades.

| Mean ms of the slowest 1% | Zipf 0.99 | `fcd08019` | Even | `fcd08019` |
|---|---|---|---|---|
| intake | 2.6, 2.6 | 2.5, 1.7 | 3.6, 6.4 | 2.6, 3.6 |
| admission | 4.3, 5.8 | 2.6, 2.7 | **12.8, 12.0** | 2.6, 2.3 |
| the two commits | 14.9, 15.8 | 16.1, 14.3 | 8.7, 12.4 | 9.3, 11.2 |
| slice, locks and loan | **16.1, 17.2** | 11.5, 6.9 | **12.0, 13.4** | 4.2, 6.8 |
| *the run's p99* | 36, 40 | 32, 27 | 35, 46 | 22, 27 |
| *the median second's p99* | 30, 34 | 22, 24 | 21, 22 | 20, 21 |

The commits are as quick as before. What follows them is not, and admission probably follows that, since the only gate that counted a refusal was the partition's.
The likely cause is the design: `fcd08019` answered from the first of three replicas, and now one replica's wait for a core is the trade's. The hedge fired about five times a second, but its sibling must first run 30 to 60 ms of epochs on the same full cores.

The trials are in the commits `5c1ab0a6` to `4f1f8b6e`, and the script that ran the figures of 0.3.0 is in `273a6751`. All were reverted.
