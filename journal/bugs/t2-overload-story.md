# T2. The story of an overload passed by luck

**How it showed.** `an_overload_finishes_the_calls_that_it_starts` failed on 16 seeds of 20. The story was right. Offered twice what it could do, the partition was busy for as little as
15% of the time, and yet another token's trades waited up to 144 ms.

**Cause.** There were two.

- A request joined the lines of all its gates at once. While one large request stood at the head of the sequencer's line, hundreds behind it passed the partition's gate.
  They then reached the partition together, and trades queued behind them.
- A call that needed a little more than its allowance was given eight times as much. That could be the full allowance, for which a token must rest, and its whole line waited out the rest.

**Fix.** A request passes its sequencer's gate first, and only then joins its partitions' lines. A raise stops at the largest short allowance before it goes on to a long one, and gets no slack beyond that.

**Test.** The same story, with the same limits, now on twenty seeds. On 40 seeds it failed for 15 with only the first change, and for none with both. Trades then waited 33 ms at most.
With only the second change it failed on 5 seeds of 20.

**What remains.** Of 200 further seeds, three finish only 38 to 49 large calls, where the story demands over 50. There, a line of small calls was priced just after a few large ones, at sixteen times
its cost. No trade waited over 42 ms in any of them. Moving the estimate more slowly left one such seed, but let trades wait 75 ms, and was dropped.

**Cost.** A request that has to wait at both kinds of gate waits for one after the other. A call that needs between a quarter and a half of the limits may get the full allowance where it used to get half.
The other easings of T2 remain, and are among the known issues.
