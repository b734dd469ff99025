# T2. The story of an overload passed by luck

**How it showed.** `an_overload_finishes_the_calls_that_it_starts` failed on 16 seeds of 20. The story was right. Offered twice what it could do, the partition was busy for as little as
15% of the time, and yet another token's trades waited up to 144 ms.

**Cause.** There were two.

- A request joined the lines of all its gates at once. While one large request stood at the head of the sequencer's line, hundreds behind it passed the partition's gate.
  They then reached the partition together, and trades queued behind them.
- A call that needed a little more than its allowance was given eight times as much. That could be the full allowance, for which a token must rest, and its whole line waited out the rest.

**Fix.** A request passes its sequencer's gate first, and only then joins its partitions' lines. It counts against their room from the start. A raise stops at the largest short allowance
before it goes on to a long one, and the estimate's slack does not undo that.

**Test.** The same story, with the same limits, now on twenty seeds. It also held on each of 400, where at least 59 large calls finished and no trade waited over 61 ms. With only the first change it
failed on 15 seeds of 40, and with only the second on 5 of 20. Two attempts to steady the estimate did no better, and were dropped.

**Cost.** A request that has to wait at both kinds of gate waits for one after the other. A call that needs between a quarter and a half of the limits may get the full allowance where it used to get half.

## The stories of handovers

They allowed one request to be sent again in the whole cluster, because a follower's batch can cross a handover. One of them has three handovers, so it passed only while at most one was crossed.
The check now goes by lane: the old leader, where the trades enter, may send nothing again, nor may a lane without a handover, and a lane with one may send one request again.
