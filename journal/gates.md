# Gates: one fair limiter, not yet in use

**Commit `29e5677` has this design, and `bfe76bb` withdraws it.** To go on with it, revert the second. The program still uses [admission by cost](admission.md).

## The problem

Admission has some thirty ways to delay or refuse a request. Several act on the mere presence of other traffic, so honest bulk loads and wide swaps are slowed or refused while there is room.
And all requests share one window, so a contended set that falls behind gets ordinary trades refused too.

## What was built

- Each partition has a *gate*, kept by its lane's leader. Gateways ask it for time, and it grants as fast as the quickest replica runs work. It slows down when the wait that replicas measure passes a target.
- Each sequencer has a gate of its own, for the bytes that it carries.
- A gate shares its time by worst-case fair queueing (WF²Q+), first between tokens by weight, then between a token's flows. A flow with too much work waiting is refused at once, with a time to retry.
- A long run cannot be interrupted, so its token rests afterwards, in proportion to the light requests that it held up.
- One formula shares memory: a token may hold three fifths of what the others leave.
- Large byte strings are shared between frames, log entries and slices. That cut the copies of an 8 MB request by 45 to 75%, but it still stalls its lane for 30 to 60 ms.

The windows, the shedder, credit and turns are deleted there. That commit's `docs/fairness.md` describes the rules, and its `journal/large-requests.md` the copies.

## What it measured

These are single runs on one machine with no added delay, on versions from shortly before that commit.

| Honest load | Median in ms | On `bfe7069` |
|---|---|---|
| wide swaps | 9.7 | 10.1 |
| wide swaps at peak | 7.8 | 9.1 |
| a bulk load | 10.0 | 11.7 |
| reads of profiles | 8.4 | 10.3 |
| reconnaissance of 300 keys | 173 | 164 |
| exports | 170 | 285 |

None of them was refused. An overloaded drop moved the median of other trades from 5 ms to 6, and its refusals took 2 ms at most and never said *unavailable*. A quiet neighbour no longer slowed a bulk load.
[Contention](contention.md#results) has the runs with contended sets. Admission's tuning values fell from 27 to 11. But the gateway has 26 constants against 20, and 4,043 lines against 3,628 at `c5c4c04`.

## Why it was withdrawn

- **`make hostile` misses.** Checkout's p99 was 94 ms over the run, and 108 ms with all attacks and remedies at once. The present admission gives 38 over the run, and 37 in that phase. The last change, to longer rests, was not measured.
- **With 8 partitions and 4 lanes,** all attacks at once gave 270 to 490 ms. Cheap floods and their refusals use up the sequencers' threads before any gate sees them.
- **A story fails** since that last change. In `a_cheap_procedure_that_turns_expensive_…`, no readmitted request gets its full run within its timeout of 5 s, so readmissions probably starve at the sequencer's gate.
- It has not been through `make test` or the checker, and only 100 seeds were run. The gates' rules have no planted bugs, and several documents still describe the windows.
- The share of requests admitted twice, and the CPU that a trade costs, were not measured.

Some tests were changed there, and need another look. A story of discovery has links that are 1 ms longer, stories of stuck work bypass the gates, and one mix asks for a third of its former evidence unless it runs with delay.

## Wrong guesses

The first version failed 54,086 trades in `make hostile` and passed the memory budget. The second failed 1,382.

| Guess | What happened | What replaced it |
|---|---|---|
| A charge can be fixed in microseconds when it joins the queue. | The measured speed changes while it waits. | Charges are in units of work, and are priced when granted. |
| One backlog serves all grants. | An overestimated large grant held back small ones for work that never came. | Large grants hold back only large ones, and what proves unneeded is given back. |
| A lane's gate belongs at its leader. | Asks queued behind the very link that they were to protect. | Each sequencer keeps its own. |
| Calibrating the cost of a unit is enough. | It is blind to large answers and to the disk. | The measured wait slows the gate too. |
| A rest can follow the estimate. | A token that is usually cheap evaded it. | A charge is put right after the run, and a debt can cause a rest. |

A review with real processes found no wrong answer, and seven defects that have been fixed. Among them, a bulk load stalled, one token could make another rest, and choosing a flow took quadratic time.

## Worth taking even without the gates

The sharing of large byte strings does not depend on them. Nor do prompt watermarks, which free a full sent log as soon as its receiver has a checkpoint. On 285 seeds with tiny sent logs, they cut the p99 wait after healing from 11.4 s to 3.4.
