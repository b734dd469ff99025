# Gates: one fair limiter

[The rules](../docs/fairness.md) are described for users. This entry says how they came about. They replace most of [admission by cost](admission.md).

## The problem

Admission had some thirty ways to delay or refuse a request. Several acted on the mere presence of other traffic, so honest bulk loads and wide swaps were slowed or refused while there was room.
All requests shared one window, so a contended set that fell behind got ordinary trades refused too.

## The design

- Each partition has a *gate*, kept by its lane's leader. Gateways ask it for time, and it grants as fast as the quickest replica runs work. It slows down when the wait that replicas measure passes a target.
- Each sequencer has a gate of its own, for the bytes that it carries.
- A gate shares its time by worst-case fair queueing (WF²Q+), first between tokens by weight, then between a token's flows. A flow with too much work waiting is refused at once, with a time to retry.
- A long run cannot be interrupted, so its token rests afterwards, in proportion to the light requests that it held up.
- One formula shares memory: a token may hold three fifths of what the others leave.
- [Large byte strings are shared](large-requests.md). That cut the copies of an 8 MB request by 45 to 75%, but it still stalls its lane for 30 to 60 ms.

The windows, the shedder, credit and turns are deleted. Each rule has a planted bug that a story catches: `tools/planted-bugs gates:`.

## Getting past the hostile run

The first version failed 54,086 trades in `make hostile`, and the second 1,382. The third (`29e5677`) failed none, but checkout's p99 was 134 ms, and 243 with all attacks at once. It was withdrawn for a while.
Lengthening the rests had not helped. What did was to trace each replica's turns, and to read the 300 ms before its worst wait. Every cause that this showed was work that a gate had not seen or had not charged.

| What the trace showed | Cause | Now |
|---|---|---|
| fifteen full runs in a row | A request was charged for half of the longest run, which needs no rest, and allowed all of it. | Only a request that pays for the longest run may have one. |
| thirteen runs of 11 ms in a row | They were granted one by one, gathered behind a lock or a load, and became ready together. | Short tasks run between long ones. With all attacks, the p99 went from 121 ms to 50. |
| 377 answers of 4 MB in 3 s | The procedure had been known for small answers. Its calls passed the sequencer's gate at that price, and then waited at the partition's. | A waiting request is charged again if its price has risen. |
| eight cores of loads, and one load of 900 ms | A scan steps over tombstones, which no allowance counts. Other loads queued behind it. | Scans have threads of their own, at a lower priority. **They are still not charged.** |

Reading the code found two more. Refunds for small parts cancelled the rests after long ones. And requests that had timed out kept their places in line, so their token went on resting for them.

These were tried and lost.

- **Holding refusals for 10 ms,** to slow callers that retry at once. It cut one attack's refusals from 3.4M to 8,000, but changed nothing with all attacks, since floods have large windows.
- **Sparing every small ask from a learned slowdown.** At a sequencer's own gate, all asks are small. A floor for each tenant replaced it.
- **Charging heavy runs at the measured pace.** A lone caller then fills the replica, but beside checkout the p99 doubled. The charge now rises with the light requests that are at risk.

**With 8 partitions and 4 lanes,** 36 servers share 32 cores, and a flood commits 1.4M requests a second without filling any one gate. In short trials, checkout's p99 was 55 to 125 ms.
Lower set points, a steeper response, a lower priority for the API's threads and shorter scheduler slices all gave the same within the noise, or worse. A set point low enough to matter would
throttle an honest drop on a slow machine, so none was kept.

## Earlier wrong guesses

| Guess | What happened | What replaced it |
|---|---|---|
| A charge can be fixed in microseconds when it joins the queue. | The measured speed changes while it waits. | Charges are in units of work, and are priced when granted. |
| One backlog serves all grants. | An overestimated large grant held back small ones for work that never came. | Large grants hold back only large ones. |
| A lane's gate belongs at its leader. | Asks queued behind the very link that they were to protect. | Each sequencer keeps its own. |
| Calibrating the cost of a unit is enough. | It is blind to large answers and to the disk. | The measured wait slows the gate too. |
| A rest can follow the estimate. | A token that is usually cheap evaded it. | A charge is put right after the run, and a debt can cause a rest. |
| Pacing time also bounds memory. | A burst of large results passed the share for idempotency records before a replica could report it. | A flow's records in flight are bounded. This is a window again. |

Two reviews with real processes found no wrong answer, and fifteen defects. Among them, a lone caller's heavy calls got a third of the replica, reads of 70 KB were charged four times over,
a pause of 0.5 s caused a rest of 10 s, and `saved_only` passed a full gate. All are fixed.

## Results

[The report](earlier-figures.md#sharing-between-tokens) has the figures. They are single runs. With 3 ms of delay, all attacks at once still miss the limit.

Admission's tuning values fell from 27 to 11. **The gateway did not shrink:** it has 4,238 lines, against 4,085 before gates and 3,628 at `c5c4c04`.

## What is left

- Loads are not charged to the request that caused them.
- The sequencer's gate does not see requests that wait to be taken in. With the shedder gone, nothing refused them early. **On the fleet, 1.4M trades/s collapsed,** and Zipf was slower. That queue [now has a bound](bugs/p3-timeouts-in-overload.md), but the run has not been repeated. We guessed that taking in only 256 requests a turn was the cause, but going back to 1,024 did not mend it.
- Beside checkout, one token's heavy calls are charged for their worst case, and may get only a third of a replica.
- A readmission goes to the front of its line. If large and small calls share a token and a procedure, an overload then favours the large ones.
- A volley of long requests joins its line before the gate can say how long the rests will be, so some of it is refused only at its timeout.
- With a log of 40 KB, one token's large writes can starve its small ones (simulator seed 3333 on `2cbddd9`).
