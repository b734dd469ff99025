# H53. A slot that was appended to could never be moved

**Found by** an independent test of the core, by a model.

**How it showed.** With `memory_mb = 512`, a tag of 150 MB got 2,000 new rows a second. A shrink cancelled its move again and again, and gave up after 211 s.

**Cause.** The store may lack a row that was written during the copy, and replicas' pages must be equal. So the source skipped every such key, and had to remember it until the cursor passed it. That memory grew with the rate of writes times the length of the copy.

**Fix.** From format 18, the copy skips only about a page's worth of keys. It copies the other rows again, with their values from the cache while the store may lack them. A page then does not depend on what a replica has stored,
so each forgets those keys after its own checkpoints, and takes a checkpoint when they pile up. They need no place in a checkpoint, which has their rows.
A copy that rows are added to as fast as it reads would never end, so forgotten keys count as before while that lasts, and the move is cancelled. The shrink took 41 s.

Another design was considered, and not built: all replicas forget at the same page. The copy would wait for a checkpoint each time, and would fail on slow disks where it succeeds today.

**Tests.** `tests/bugs/cases/appended_tag_cannot_move.py`, and two stories in `crates/sim/tests/moves.rs`. `a_growing_log_moves…` spans the finalising of an upgrade and a replay. It fails without the fix, and also if the cache's values are left out.
`the_move_of_a_log_that_grows_faster…` does not end without the count of forgotten keys.

**Cost.** Rows that are written ahead of the cursor are sent twice, and a busy source takes more checkpoints. Pages differ from format 17's, so the fix applies only after `upgrade finalise`.
