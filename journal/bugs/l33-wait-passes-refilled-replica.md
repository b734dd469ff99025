# L33. `status --wait` passed a replica that lacked its checkpoint or its change log

**Found by** a check of the guides' [unsafe defaults](../contradictions.md), by a model.

**How it showed.** A partition's three folders were erased in turn under load, with `status --wait` in between. It succeeded each time, and all three change logs then had a lasting gap. No loss of rows was seen.

**Cause.** The wait asked only whether a replica serves. Two guides told the operator to watch two counters as well, and a third said to wait for `healthy`.

**Fix.** It waits until each replica's process has once been `restartable`, and while a change log has a gap that a sibling's lacks. Such a gap is `DEGRADED` too.
Asking all replicas to be restartable at once was dropped on paper: a log is trimmed once two have stored a checkpoint, so among 600 replicas some third always trails.

**Second try.** An independent test of the fix, by a model, found that a sibling without a gap may have trimmed those positions. The wait then failed until the gap was trimmed too, for up to a day.
So a replica notes the gaps of which each sibling has said that it has nothing. If that holds for all its gaps it reports `change_log_gap_lasts`, and is not waited for. `wait_never_ends_beside_lasting_gap.py` shows it.

**Elsewhere.** It already waited for registrars. `replace` checks the siblings' checkpoints, but not their change logs.
Making it wait while both siblings have a gap was tried, and undone. An independent test, by a model, showed that it then waited without end beside a gap that the lost replica had too, since siblings forget that when they restart.
To leave a partition on two replicas is worse than a gap, which is reported.
A design that has not been tested: each replica keeps its lasting gaps in a small file, and `replace` waits only for other gaps. A flag of its own would skip that wait, and leave the checks of rows on.

**Third try.** While all three replicas had a gap, none was waited for, though one might lack more than the others. Each now counts until it reports that its gaps last.
A replica of 0.2.0 reports no such thing, and is judged as before. `gaps_on_all_three_replicas_…` shows it. It was not tried on real processes.

**Tests.** `wait_passes_refilled_replica.py`, and three in `cli/src/status/tests.rs`.

**Cost.** The wait can take one more checkpoint, and as long as the copying of a change log.
