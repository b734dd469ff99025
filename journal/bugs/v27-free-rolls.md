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

**What remains.** The calls that are in the log before the gateway has the first result are not rehearsed, so a caller who also races their ids, or asks for `saved_only`, gets one burst of free tries at each start of each sequencer (`CASE=burst`).
By reading, if a loser's second key depends on the value of its first, or the declaration is padded, it needs a third run, which a winner does not and a race can prevent.

Three more designs for the burst were argued, and none was built. A probation for new callers fails, since a caller can pass it honestly. Replicas cannot note the first loser for the calls behind it, since those share no lock, and so run in no fixed order.
Rehearsing every call that rolls would end the race, but not the burst of `saved_only` calls. That needs the gateway to know which procedures can roll, and it has no catalog.

Two of these remainders were tried once each on `677da5fd`. Bursts of `saved_only` calls showed no gain: 79 best prizes in 600 boxes.
A padded call whose id was raced after a tuned delay won 4 of the 7 boxes that it paid for, in 600 tries. That is too few to be sure, but it would need no fresh sequencer.
If it holds, every rehearsed call should search for its keys from nothing, so that its declaration cannot decide how many runs it takes.

**Tests.** `free_rolls.py` with its cases, and `crates/model/tests/rolls.rs`.

**Cost.** Nothing for a caller that declares every prize. One that does not, with or without `discover`, gets two runs for each call that rolls. A declaration no longer confines what a call touches after a roll.
