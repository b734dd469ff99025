# V12. With ten lanes, one dead replica put sequencers in a crash loop

**How it showed.** With one replica dead and 35 MB/s of writes to its partition through all lanes, the three sequencers that feed it took 680 MiB of 512, and again at each restart
(`slices_of_ten_lanes.py`, `slices_crash_loop.py`).

**Cause.** Nothing counted the slices. They were bounded only by the sum of all lanes' logs.

**Fix.** Slices are counted, and reclaimed by the rule of [H1](h1-retention.md). If that frees nothing, because two replicas cannot checkpoint, the partition's own requests are throttled at its quota of the share.
A restart assembles the watermarks along with the slices, so it holds no more than the first time.

**Tests.** Two stories in `crates/sim/tests/retention.rs`. The simulator now holds slices to their share in every run.

**Cost.** A partition with two replicas down is refused once it has 614 MiB of slices, with the default budget, even if they came through many lanes.
