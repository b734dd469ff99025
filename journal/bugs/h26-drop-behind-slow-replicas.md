# H26. One slow replica in each pipeline got a healthy partition's drop refused

**Found by** an independent test under stress, by a model.

**How it showed.** Three replicas of 36, on three buyers' partitions, took 60 ms for each read. Every partition had two sound replicas, yet 30% of a drop's claims were refused.

**Cause.** A sequencer took row sets from a replica's siblings only if that replica was silent or replaying. One with a slow disk goes on admitting slices, so it counted as working.
A drop needs every partition, so each pipeline ran at the pace of its slow replica. Probes could not make up for that, since they brought only loans, and a bot's next loan is not made until the one before has come back.
The fix for cold renewals in [H25](h25-drop-collapse.md) did not end it: the simulated story still had 5,331 claims refused.

**Fix.** A replica tells its dispatcher that it is busy once a load has been running, or loads have been queueing, for as long as receivers wait before they probe. The dispatcher then asks the siblings to mirror.
The story refuses nothing, and no claim waits over 80 ms. The message is the existing `Up::Busy`, which a dispatcher of 0.2.0 ignores from a replica that admits its slices.

Mirroring any replica that is behind its siblings was considered, and not built. One slow replica puts its whole pipeline behind, so that would triple the row sets of every partition there.

**Elsewhere.** The story also gives each pipeline a replica with slow links, or one that stutters.

**Tests.** `a_drop_passes_a_slow_replica_in_each_pipeline` in `crates/sim/tests/drops.rs`, and `drop_behind_slow_replicas.py`.

**Cost.** While a replica's disk is slow, its sequencer carries up to three copies of that partition's row sets. That is so even if the siblings' disks are as slow.

On an idle machine, the script was [clear in three runs of three](h25-drop-collapse.md#on-an-idle-machine).
