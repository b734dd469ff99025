# V27. A caller pays only for the rolls that win

**Found by** an independent test of roles, by a model.

**How it showed.** By declaring only the best prize's key, a caller got that prize in all 31 boxes that it paid for.

**Cause.** Any other roll touches an undeclared key, and the abort undoes the payment.

**Fix, from format 18.** A key that a call wants after a roll is found, as with `discover`. That alone would not do: the caller can prevent a second run, by a short timeout, by `saved_only`, or by sending another request under the same id.
So a gateway that has seen a token's call want such a key *rehearses* that token's further calls of the procedure. Their first run that rolls has no effect, so a winner needs a second run like a loser.

| Way to choose | Best prizes among the boxes paid for, before | After |
|---|---|---|
| declare one key | 31 of 31 | 30 of 200 |
| declare one prefix | 24 of 24 | 20 of 200 |
| `saved_only` | 20 of 20 | 29 of 199 |
| race the id | 15 of 15 | 17 of 106 |

**Argued and dropped**

| Design | Why not |
|---|---|
| Rehearse every call that rolls | A drop whose claims roll would pass through the log twice, outside convoys. And a gateway cannot know beforehand that a call will roll, so it could answer none as *saved* |
| Check the declaration with some other seeds first | A caller can still leave out a rare bad prize |
| Keep a roll until it is paid for | A caller would see it in an abort, and then choose what to spend it on |

**Second try.** An independent test of this fix, by a model, padded its declaration to 4,096 keys, so that any other prize was `too_large`: 28 of 28 boxes won (`padded_call_chooses_rolls.py`).
A call that has rolled and is too large now searches for its keys from nothing.

**Third try.** A padded loser still took a third run, for that search, and a winner two. A caller that raced its id after a tuned delay won 45 of the 50 boxes that it paid for, long after any start (`raced_call_chooses_rolls.py`).
Now a rehearsal is traced, and the next run declares only what it touched, whatever the roll. The same script then won 44 of 277 in five runs. That is 16% where 12.5% is fair, too few to prove or rule out a small gain.
If that run is stale, as when a key depends on the time, the caller's own keys and prefixes are declared again. Calls without a record are not rehearsed, since they roll anew in each run.

| Dropped on paper | Why |
|---|---|
| Begin each rehearsed call with no keys | A procedure that needs 500 rows, and aborts at the first that is absent, would take 500 runs |
| Give every call as many runs as the longest has taken | A padded run is slower than a searched one, so a race could still tell them apart |
| Reserve the id once a call has rolled | The caller can race to empty its own wallet instead |

**What remains.** Whenever a loser needs more runs than a winner, a race between them is a free try.

- The calls that are in the log before the gateway has the first result are not rehearsed. So there is one burst at each start of each sequencer: 52 of 52 boxes won (`free_rolls.py`, `CASE=burst`).
- If a prize's key is found in a row, the caller declares only the winner's row: 44 of 59 won, at any time (`raced_call_chooses_rolls.py`, `CASE=chained`). By reading, the same holds for a loser that needs a larger allowance.

Three more designs for the burst were argued, and none was built. A probation for new callers fails, since a caller can pass it honestly. Replicas cannot note the first loser for the calls behind it, since those share no lock, and so run in no fixed order.
Rehearsing every call that rolls would end the race, but not the burst of `saved_only` calls. That needs the gateway to know which procedures can roll, and it has no catalog.

Bursts of `saved_only` calls showed no gain on `677da5fd`: 79 best prizes in 600 boxes.

**Tests.** `free_rolls.py` with its cases, the scripts named above, `rehearsed_call_keeps_its_declaration.py`, and `crates/model/tests/rolls.rs`.

**Cost.** Nothing for a caller that declares every prize. One that does not, with or without `discover`, gets two runs for each call that rolls. A rehearsed call whose keys change between its runs takes a third, and one that discovers its keys gets only one query. It has the limit of V9 on the keys that it touches under its prefixes. A declaration no longer confines what a call touches after a roll.
