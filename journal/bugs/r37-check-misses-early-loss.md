# R37. A check passed after the loss of a segment that came before the first promise

Found by [fresh seed](t1-fresh-seeds.md) 130001648 of the simulator, on `2228fb98`. A check listed a span, the target lost a segment of it, and the backup took new bases. A later check passed, and listed only the new span. It was not tried on real processes.

## The cause

A check excused every hole before the first span that had been promised or could still be restored. That was meant for epochs that an upload leaves out as unneeded, without a gap, while an older base is still on its way.
Here no promise had seen the first span before the loss ended it, so the lost segment was excused too.

## The fix

A progress says up to which epoch its upload has left anything out as unneeded (`unneeded_epoch`). A hole from there on is never excused.
`resumed_epoch` was not chosen, since any later gap moves it past the loss.

## The test

`a_check_reports_a_lost_segment_that_only_a_span_before_the_first_promise_needed`, in `crates/sim/tests/backups.rs`, holds back the promises and one base. It failed with the seed's message before the fix.

## Cost

One optional field of a progress. 0.2.0 ignores it, and a progress without it is judged as before. A check now also fails for a segment that is lost between the first base and the last of the first set, until the retention has passed it.
