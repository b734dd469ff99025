# T1. A fetch of state chased the newest records for ever

**How it showed.** In seed 701371 of `a825a243`, a replica was still "100% done, in round 16 of following its writes" 30 s after the faults had ended. None of those rounds was outdated.

**Cause.** A round of a transfer ends early when the donor cannot remember many more changed keys, and the next round copies on from there. That gains ground on rows, which are spread over the whole store.
But idempotency records are stored by expiry, so each newer checkpoint has more at the very end. A replica that copied them not much faster than they were written never got there, although one whole round would have been enough.

**Fix.** Once all other ranges are copied, the last is copied to its end (`StateTransfer::is_on_last_range`). That seed then passes.

**Test.** `a_fetch_does_not_chase_the_newest_records_for_ever` in `crates/sim/tests/retention.rs`. Without the fix, 5 of 6 draws still fetch after 120 s. With it, all take 29 to 34 s.

**Cost.** The donor may lose track of its changed keys meanwhile, and a further round must then compare the two stores again. A large store is unlikely to meet that, since its rows take longer than its records.

**Still open.** Seeds shrink a transfer's chunks to as little as 64 bytes, and the load can then outrun the transfer itself. Such a replica goes on fetching, which is [the limit](h1-slow-replica.md) of any slow replica,
and the seed fails with "waited in vain until every node serves". `known_issue_h70_a_fetch_in_tiny_chunks…` in `open_seeds.rs` shows it.
On `dd03634`, seeds 816609 and 817953 fail so, with chunks of 67 and 98 bytes. The first passes without this fix, and was not traced further.
So do seed 208 on `1c8c4b41` and seed 910143 on `19341da7`, with chunks of 205 and 77 bytes. Both keep receipts for ever, which may make this more frequent. That was not measured.

## Keeping a whole copy: tried, and undone

In seed 249 of `bd512e3e`, a replica had a whole state after 12 s, asked for a newer one, and was still fetching that 16 s later. Its donor had lost track of its changed keys, so the round compared both stores again.
Declining such a round mended that seed. But an independent test, by a model, showed a replica on a slow link replaying the archive for over a minute, where it had served after 10 s (`kept_copy_replays_slowly.py`).
That is the likelier case, so the change was undone. The seed's case is part of H70.
