# The first version

The tag `v0.1.0` is commit `05f85b653681feed666b41ceadcf448fde9fb339`. Later versions are measured
against it. These figures are from a quiet 32-core virtual machine (AMD EPYC) that ran every node and
the generator, with 15% of trades crossing partitions. Each file has the command and every run.

**1. 8 partitions, 2 lanes, 1.6M players, 16,000 trades/s: p99 at most 25 ms.** Met
([runs](figures/first-8-partitions.csv)). In three runs of 25 s, p99 was 11.0, 11.0 and
11.7 ms, and the median 7.1 to 7.3 ms. Nothing failed, and the check passed. The worst single second
had a p99 of 28.3 ms.

**2. Kill -9 every process in mid-load, and restart.** Met, in one run
([by second](figures/first-kill-all.csv)). All 30 nodes were killed 5 s into the same load and
started 1 s later. All served again 2.9 s after that. Of 320,741 trades, 7,842 were refused and 353
were answered "unknown", all due within three seconds. The check found every acknowledged trade, and
the hashes agreed. A kill leaves the page cache intact, so this says nothing of a power cut.

**3. 200 partitions and 10 lanes pass the check at 20,000 trades/s, and an idle replica takes at most
40 MB.** Met ([runs](figures/first-200-partitions.csv)). In two runs of 20 s with 2M players,
p99 was 19.6 and 17.5 ms, nothing failed, and the check passed. The largest of the 600 empty replicas
had 24.6 MB resident.

**What it cost.** A million trades took 255 to 292 CPU-seconds on 8 partitions, and about 950 on 200.
More than half of that was in the sequencers. Redis took 40 in the same sitting, and serializable
PostgreSQL 466 ([peers](figures/peers.csv)), though both at their fastest, which these rates
are far from for Lockstep.
