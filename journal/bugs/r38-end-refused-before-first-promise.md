# R38. A restore to the end was refused after a gap, until the first promise

Found by [fresh seed](t1-fresh-seeds.md) 130007542 of the simulator, on `2228fb98`. A new target had a gap before its first promise. A restore without `--at` called the backup incomplete, though it had lost nothing, and named the last epoch.
Nothing had been claimed. It was not tried on real processes.

## The cause

A backup of 0.2.0 has no promises, so nothing tells there whether the bases after a gap were lost or never taken, and a restore [asks for `--at`](l22-lost-object-goes-unnoticed.md). That rule also met a target whose first promise was only late.
The same target restored to the same epoch as soon as that promise had arrived.

## The fix

The rule no longer applies if partition 0's progress says that it stores promises, and neither it nor the listing knows of one. It still applies to 0.2.0's backups, and if the promises are lost or damaged. There is no cost.

## The test

`a_backup_that_has_a_gap_before_its_first_promise_restores_up_to_that`, in `crates/sim/tests/backups.rs`. It failed with the seed's message before the fix.
