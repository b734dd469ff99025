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

## Fourth try, in format 19

The tries above began to rehearse only after the evidence, and gave every call two runs, whatever it needed. Now:

- **Any run that rolls is a rehearsal, unless its copy says that it may take effect.** That needs no evidence, so a burst has none to outrun. Only a copy that may have been answered *saved* is exempt.
- **The gateway remembers the most runs that a token's call of the procedure has needed,** up to six, and rehearses every call that often and once more. Without the extra one, each further step of a chain would give one more burst.
- **For two seconds after that number has risen, every call is rehearsed seven times.** The first build lacked this, and 14 winners and no loser were paid for in a burst whose losers followed five keys. The winners' results came first in each round, so they outran what the gateway learnt.
- Only runs that found keys count. Those that were stale because rows had changed do not, since more rehearsals would make more of them. The extra rehearsal covers one raise of the allowance, which is eightfold.

**Built and dropped:** remembering the raises of a call that did not commit. With losers of 1,000,000 fuel, a second burst still paid for 13 winners and no loser. Counting every raise would make each heavy procedure pay for its first calls for good.

| Best prizes among the boxes paid for, where one in eight is fair | `fcd08019` | Now |
|---|---|---|
| `free_rolls.py`, `CASE=burst` | 37 of 37 | 0 of 0, and 5 of 31 |
| `raced_call_chooses_rolls.py`, `CASE=chained` | 43 of 130 | 5 of 54 |

`stories/rolls.rs` does not guess the delay. It sends 60 calls to a new cluster, and takes their ids after 0, 4, 8 ms and so on, for losers that follow 1, 2 and 5 keys, or need 100,000 fuel.

**Cost.** A call that rolls and declares all its keys takes two runs, where it took one, and the second is in no convoy. One that finds a key takes three, where it took two. The throughput of a drop that rolls was not measured. A call that never rolls takes the same path as before.

### No design closes it and keeps the modules

Assume that a call is atomic, holds no lock between runs, and may do anything after a roll. Take a procedure that always wins. Some call of it commits within a time *t*. Now change what it does on the other rolls,
so that it follows a chain of rows that takes longer than *t* to find. The winning call runs the same instructions on the same rows as before, so it still commits within *t*. A caller that empties its wallet at *t* pays for no loser.
Memory of earlier calls only moves *t*, and the caller can lengthen a loser at will by keeping one of its keys locked. So one of the three assumptions must go.

| Design | What it gives up | Why not |
|---|---|---|
| After a roll, allow only the keys already touched, and a fixed fuel | freedom after a roll | It closes V27, and deletes rehearsals. But every module that grants its prize at once, or rolls at its top, would abort from the moment of an upgrade that cannot be undone. The guide has always said that those work, and most are called only by trusted servers. It is not even enough as it stands: the guide's own `buy_box` writes a key that it has only read, so every key that was read would have to be locked for writing |
| The same, only for modules built from now on | the same | Two mechanisms, and the modules that are exposed today stay so |
| Keep the payment of a call that is cut off | atomicity | Others would see a payment without its prize |
| Keep the wallet locked until the last run | no locks between runs | One dead gateway or partition would hold it, and every transaction would have to check for such locks |
| Pass a roll that was cut off to the token's next call | that a caller cannot know a roll | The caller spends its known losers on the cheapest box |
| Run each call with 32 seeds, find the keys of all, and choose one in the last run | nothing, but it only bounds the gain | A thousand tries still avoid the worst fifth of the prizes, and fuel and keys are 32 times as many |
| Exempt a run that touches nothing new after its roll | nothing | It would keep `buy_box` at one run. But a jackpot that goes into the wallet is such a run, and its losers are not |

These were argued, and not built. Working modules matter more than a cheat that needs a hostile token and a module that ignores the guide, so the bug stays among the known issues.

**What remains.** Losers that are slower within as many runs, or that follow more than seven keys in a row. Losers that need over eight times the winner's allowance (`known_issue_v27_...`).
And the `saved_only` calls that are in the log before a sequencer has seen the first of them abort.
