# V7. Quotas that could be passed

**How it showed.** At the least budget, one token got all others refused in two ways. Through lane 1 it filled lane 0's log (`foreign_log.py`). And its calls of 2 KB grew to 1 MB each
while they waited, until the share for pending requests was full (`discovered_keys.py`).

**Cause.** A request was judged by the log of its sequencer's own lane. But it goes to another if it keeps to a cadence there, or if its own lane has no leader. And a call was asked for room only as it arrived.

**Fix.** A request is judged by the log that it will go to. Each lane's leader broadcasts the size of its log, and a gateway adds what the token has sent too recently to show in that.
A call must find room again whenever it discovers keys, also for those that its search only remembers, and moves to its token's heavy quota if it has become heavy. Without room it is refused as `overloaded`.

**Tests.** `a_token_has_no_more_than_its_quota_of_another_lanes_log` and `calls_that_grow_by_discovery_stay_within_their_tokens_quota`.

**Cost.** Status broadcasts have one more field. A call that finds no room while an earlier copy may still run is answered *unknown* at once.
