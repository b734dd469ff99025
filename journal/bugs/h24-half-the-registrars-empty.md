# H24. With half of the registrars emptied, a restart waits for an operator

**Open.** It stops service, and loses nothing.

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

**Three of six was tried, and undone.** Any three registrars meet every four. So a start went ahead with three complete records, if a fourth registrar stored it too. The story then needed no operator.
But two sets of four share two registrars, and so survive one old disk, while three and four share only one. An independent test, by a model, gave one registrar an old disk and one an empty one.
`recover --accept-data-loss` then lost 20 payments where it had refused before (`old_and_empty_registrar.py`). The guarantees allow that, but a wait is the lesser harm.

**What is left to do.** The simulator could count an incomplete record as damage.

**Test.** `known_issue_h24_a_registrar_that_serves_before_it_counts…` in `crates/sim/tests/replacing.rs` shows the wait and the way out. The seed still fails.
