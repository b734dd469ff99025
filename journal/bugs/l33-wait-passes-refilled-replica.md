# L33. `status --wait` passed a replica that lacked its checkpoint or its change log

**Found by** a check of the guides' [unsafe defaults](../contradictions.md), by a model.

**How it showed.** A partition's three folders were erased in turn under load, with `status --wait` in between. It succeeded each time, and all three change logs then had a lasting gap. No loss of rows was seen.

**Cause.** The wait asked only whether a replica serves. Two guides told the operator to watch two counters as well, and a third said to wait for `healthy`.

**Fix.** It waits until each replica's process has once been `restartable`, and while a change log has a gap that a sibling's lacks. Such a gap is `DEGRADED` too.
Asking all replicas to be restartable at once was dropped on paper: a log is trimmed once two have stored a checkpoint, so among 600 replicas some third always trails.

**Second try.** An independent test of the fix, by a model, found that a sibling without a gap may have trimmed those positions. The wait then failed until the gap was trimmed too, for up to a day.
So a replica notes the gaps of which each sibling has said that it has nothing. If that holds for all its gaps it reports `change_log_gap_lasts`, and is not waited for. `wait_never_ends_beside_lasting_gap.py` shows it.

**Elsewhere.** It already waited for registrars. `replace` checked the siblings' checkpoints, but not their change logs.
Making it wait while both siblings have a gap was tried, and undone. An independent test, by a model, showed that it then waited without end beside a gap that the lost replica had too, since siblings forget that when they restart.

**Third try.** While all three replicas had a gap, none was waited for, though one might lack more than the others. Each now counts until it reports that its gaps last.
A replica of 0.2.0 reports no such thing, and is judged as before. `gaps_on_all_three_replicas_…` shows it. It was not tried on real processes.

**Fourth try.** `replace` waits again, until some serving sibling has no gap, or only gaps that last. Each replica keeps its lasting gaps in the file `data/memo`, and reports them only once that is written.
The file is no part of the state, and 0.2.0 ignores it. The wait has its own message, which comes only once the checks of rows have passed. A flag of its own was dropped, since `--accept-data-loss` already means "lose what only the old machine has".

**Fifth try.** An independent test of that fix, by a model, replaced partition 0's three replicas in turn after a shrink. The feed then had none of 20 earlier writes, and said so (`replace_drops_retired_logs.py`).
The logs that a shrink copies there (`storage/src/retired_logs.rs`) counted as no gap, and no sibling refilled them.
Now each replica of partition 0 asks its siblings once a second which copies they have, for as long as its own log reaches back before a shrink, and fetches what it lacks (`frontend/src/feed/refill.rs`).
It reports a gap until it has those, and for up to 10 s after it begins to serve if a sibling has not answered. The waits already heed that.

| Option | Verdict |
|---|---|
| No copies, and retired partitions run until their logs expire | 390 lines fewer, but a shrink would take up to a day, and the guides promise the machines back at once |
| The copier of the shrink, run against siblings | it calls the API with the token of `lockstep resize`. A replica has no token of its own, so a secure cluster would never refill |
| `replace` and `status --wait` start that copier | an erased replica would wait for an admin |
| **Messages between the siblings' drivers** | chosen |

A node ends a connection over a message that it cannot decode, and earlier builds have the same format. So the question is a `WantChanges` for an empty range, which they ignore, and only the answers are new.

**Tests.** `wait_passes_refilled_replica.py`, and three in `cli/src/status/tests.rs`. For `replace`: `replace_ignores_change_logs.py`, whose feed gave 0 of 50 writes before and 50 after, `replace_beside_lasting_gap.py`, and one in `cli/src/replace.rs`.
For the copies: `replace_drops_retired_logs.py`, which gave 0 of 20 writes before, and one in `refill.rs`. The story of a reader that is away through two shrinks now deletes all three replicas' copies at its end, since the first two have been refilled by then.

**Cost.** The wait can take one more checkpoint, and as long as the copying of a change log.
If a disk is gone while both siblings have a gap about which it was never asked, `replace` needs the flag, even if that disk lacked the changes too. Nothing can tell. So it does beside siblings of 0.2.0 that both have a gap.
