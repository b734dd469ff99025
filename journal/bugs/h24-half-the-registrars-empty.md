# H24. With half of the registrars emptied, a restart waits for an operator

**Fixed for half, and open for most.** It stops service, and loses nothing.

**How it showed.** Seed 41409 on `b028f8cd` never served again. It has one lane and two partitions, so all six replicas are registrars, and a start beside a missing peer needs four.

| At | What happened |
|---|---|
| 0.2 s | `rep-1-1` is replaced. For 1.6 s, two of the three sequencers reach only its old machine |
| 0.7 s | it has caught up and serves, but its record as a registrar is not complete: that takes two voters |
| 1.0 s | those two sequencers crash, and no majority votes from then on |
| 1.9 to 4.4 s | all of zone 2 is replaced: the third sequencer, and two more registrars |
| 8.2 s | `recover` vouches for the two sequencers that have their disks. They wait for the registrars |

**Cause.** The sequencers need four complete records, and there are three. The others become complete only once the sequencers vote. Every group has two sound disks of three, but the registrars have no majority.
They form a group of their own, across partitions, and a replica serves before its record counts. The simulator's budget of faults does not look at the record.
`status` calls the cluster degraded until the record counts, and `status --wait` waits for it. That keeps an operator from causing this, but not further faults.

**The way out** is the [runbook's](../../docs/runbook.md#waiting-for-registrars): restart one of the named replicas with `--trust-disk --accept-data-loss`. In the simulator, the seed then passes
all its checks, with any one of the three. The flag on a complete registrar does not help.

**No small fix is safe.** An empty registrar may have been the only one that two majorities share, and the model check finds a loss if it counts. Asking the voters more often would not help here, since they were out of reach.

**`recover` vouched in vain.** It checked that most registrars ran, but not that they counted. So it gave its vouchers, waited for its whole timeout, and did not name the cause. It now changes nothing, and names
the registrars that lack their record of the epoch log. That takes a gauge of its own, since a registrar that has only missed a dead lane does count here. A node of 0.2.0 has no such gauge, and passes.
`recover_beside_empty_registrars.py` shows it, and then takes the way out.

**Half is enough.** A start is stored by a majority, which is four of six, and any three meet that. So three complete records reveal every earlier start, and the fourth registrar need only store the new one.
Its record keeps that when it becomes complete. Nothing changes for three or nine registrars, and 0.2.0's four complete records meet the new sets too. The model check has three registrars,
so a unit test in `recovery.rs` tries every pair of sets for six. The story, and `recover_beside_empty_registrars.py` with `CASE=half`, now resume. Their checks of the wait and of the way out use four empty registrars.

**What is left.** Most registrars can be empty while every partition has two sound disks. They may then be the very majority that stored a start, so no rule for counting them helps. The simulator could count an incomplete record as damage.

**Test.** `known_issue_h24_…` in `crates/sim/tests/replacing.rs` shows the wait and the way out.
