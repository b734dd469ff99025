# T2. A mix raced its own outage

**How it showed.** `exports-partition-down` failed `make mixes`, because the lender kept no large loan. That happened in two runs of five on `7b5c920`, and later in most runs.

**Cause.** The test. Its reads must be ordered after a partition is paused, and before that is noticed. But the reads and the pause had separate timers for the same moment, and the reads' was started first.
A read that won the race got all its loans and finished, so nothing was stuck. The other two waited at the gates until they gave up the full allowance, and were lent nothing.
A read that was sent 100 ms early left under 40 KB with the lender, and one that was sent 10 ms late left 7 MB, on `7b5c920` and on `826ebbd` alike.

**Fix.** A request that is to follow the outage counts its time from the moment when the replicas have been paused. One that is to precede it keeps its timer. The load, the limits and the evidence that is demanded are unchanged.

**Test.** The mix itself.

**Cost.** None.

**Its sister depended on the machine's speed.** `exports-partition-down-delay` needs three reads with the full allowance in flight before the outage is noticed, which takes ten round trips. A gate books that allowance
as 4,096 units at the pace that it has measured, and a read waits three round trips for it, as [documented](../../docs/fairness.md). With links of 6 ms, all three pass only below about 18 µs a unit. A busy machine measured 30, and
`7b5c920` missed the evidence there too. The links now take 25 ms and the reads are four times as far apart, which allows about 55 µs. The evidence is still 21 MB, and no checkout may fail.
