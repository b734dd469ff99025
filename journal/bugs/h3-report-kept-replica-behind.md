# H3. The report of stuck locks kept a replica behind

**How it showed.** After [the fix for H3](h3-stuck-keys-spread.md), replicas took over twice as much CPU in a benchmark. In a profile, one replica of each partition was still working off the
benchmark's wide reads of all players, long after its siblings had answered them. On a busy machine, these reports took two fifths of all main threads' time.

**Cause.** Whenever a stuck task came or went, the next report was made anew from all the claims, and that is every 15 ms. With hundreds of thousands of claims, a report takes longer than that.
So the further behind a replica was, the less time it had to catch up.

**Fix.** Large sets serve for a time in proportion to their size, which keeps their cost to about a twentieth. Meanwhile new claims are added to them at once, so none is reported late (`executor/src/schedule/claim_sets.rs`).

**Test.** `a_large_backlog_is_not_gone_through_for_each_report_and_no_claim_is_left_out`. In the same profile, reports now take under 3%.

**Cost.** While epochs are stopped, a key that has come free may be throttled a little longer: 100 ms beside 20,000 stuck claims, and a second beside 200,000.
