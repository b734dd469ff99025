# V4. One replica switched off its siblings' quota of records

**How it showed.** With one replica on a larger budget or a slow disk, reads with ids took the other two to 1,267 MiB of 512, and to about 1 GiB
again after a restart (`larger_sibling_hides_quota.py`, `slow_sibling_hides_quota.py`).

**Cause.** A used-up quota was part of a replica's health, and sequencers judge a partition by its healthiest replica. That is right for work, which one
replica can do alone. It is wrong for records, which every replica must keep. The mistake was made twice: among a dispatcher's subscribers, and among the dispatchers' reports.

**Fix.** Both places now use `HealthIssue::of_partition`, for which a quota is used up once it is on any replica. That alone fails if the small replicas are down
or behind, since they would pass their budgets on their return. So siblings tell each other their shares, a checkpoint remembers them, and all measure against the smallest.

One replica can now shut a quota, so a replica whose disk hangs could keep it shut for ever. A replica that trails a sibling and keeps expired records therefore leaves the report to that sibling.
It does so only while that sibling is heard from. At first it did so for good, so two replicas that hung behind a dead one had no quota at all.

A replica also looked at its quotas only while it had work, and a dispatcher at its replicas' reports only while it awaited an acknowledgement. A quota that filled just before a quiet moment
was thus reported up to 100 ms late. Both now look once more, which the story of the smaller siblings needs whatever the phase of its timers.

**Tests.** The stories of `crates/sim/tests/record_quota.rs`. The first four fail with the old rules, and each story of a hanging disk fails without its own rule.

**Cost.** Two small messages a second to each sibling, and a field in the checkpoint. A larger budget gives more room for records only once all three replicas have it.
A replica cannot allow for a sibling that it has never heard from.

**Still open, under V7.** Each sequencer bounds the records in flight for each flow apart, and by its own budget, so a burst through many of them passes the share before a replica can report it.
Thousands of callers through twelve sequencers left 204 MiB in a share of 160, and the replicas stayed within their budget of 512. A bound for the whole partition needs the replicas to report their room.
