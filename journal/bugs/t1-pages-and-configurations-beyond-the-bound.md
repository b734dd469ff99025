# T1. Pages and configurations passed the check's bound on memory

**Found by** the simulator, in six of 12,000 seeds of 0.2.0.

**Cause.** The check was wrong. It lets each part of memory pass its share by eight of the largest requests, which is 96 KB. Two things that are no requests can be larger, while a seed shrinks the share to a few KB.

| Seeds | The node held | Because |
|---|---|---|
| 61000515, 61002008 | one page of 112 or 137 KB, with an inbox of 7 or 21 KB | a task that needs more than the pool of bookings gets it to itself, and the cache gives up the difference |
| 61004347, 61005250, 61010437, 61010635 | 170 KB of slices, with a share of 50 to 75 KB | a move from an uneven slot map lists thousands of strides. Each change of phase puts the whole configuration in a slice for each of the lane's partitions |

**Fix.** The simulator measures the largest page that a replica has yet to finish, and the last eight configurations that a sequencer may still keep. If those are above 84 KB, they take the place of seven of the eight requests, in that one part of memory.
At any other moment, and for every other part, the bound is as it was. To shrink the pages instead would have left large ones untested beside a small inbox.

**Tests.** `a_page_may_be_larger_than_its_targets_inbox` and `configurations_may_be_larger_than_the_share_for_slices`, in `crates/sim/tests/outsize.rs`. Both fail under the former check.
