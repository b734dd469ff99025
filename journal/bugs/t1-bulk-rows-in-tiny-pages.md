# T1. Bulk rows took too long to move in tiny pages

**Found by** the simulator, in seeds 61005195 and 61011800 of 0.2.0: "waited in vain until every move has ended", or "until the cluster has grown to its full size".

**Cause.** The check was wrong. It gives moves 30 s. These seeds shrink a page to 1 KB, and also write the thousands of rows of the largest requests, which do not shrink.
A move takes at most one step an epoch. Each copy went on steadily for over 20 s and switched, and the time ran out during the purge.

**Fix.** The 30 s do not count the steps that those rows account for: as many as it takes to copy them once and to purge them once, and at most 50 ms of each.
A move that stalls, or copies again and again, fails as before, and so does any move in a seed without such rows. To give those seeds larger pages would have left long copies untested.

**Test.** `the_smallest_pages_move_bulk_rows_however_long_that_takes`, in `crates/sim/tests/outsize.rs`. With this check, both seeds pass on 0.2.0.

In seeds 61000243 and 61003809 the move of such rows was cancelled instead. They look like H54, and were not traced further.
