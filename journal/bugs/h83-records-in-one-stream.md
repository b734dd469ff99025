# H83. A state transfer copied all new records in one stream

**Found by** the simulator's seed 249, once [a try at R31](r31-fast-clock-drops-receipts.md) had shifted its draws. It was not shown on real processes.

**How it showed.** 30 s after the last fault, a replica was still fetching its sibling's state, and had used one stream for the last 21 s.

**Cause.** Four streams share the idempotency records, divided by their expiry in the first checkpoint. Newer records all fall to the last stream. The donor had lost track of its changes, so the round compared every record, and by then nearly all were newer.

**Tried, and not kept.** A round that starts from nothing divided the records by its own checkpoint. The transfer then ended, but the replica was still replaying, 1,947 epochs behind, when the 30 s were over.

**Why that round had so much to do.** 0.1 s into the transfer, the donor said that it could not remember many more keys, and some streams stopped. Then it lost track, and no longer said so.
The other streams went on for 8 s, in a round that could not be whole, and whose work had to be compared again.

**Fix.** Once one stream has stopped early, all do (`repair/state_transfer.rs`).

**The same waste elsewhere.** After a whole round that can still be replayed, another may be wanted only to shorten the replay. If the donor had lost track by then, that round compared all rows. The recipient now finishes with what it has.
This was first taken for the cause of seed 249, which it was not.

**Tests.** Seed 249 in `seeds.rs` failed without the first fix, and passes with it. Later changes will shift its draws, and no story isolates that fix.
`a_whole_copy_that_can_be_replayed_is_not_compared_again_if_its_donor_loses_track` shows the second.

**Cost.** After the second, the replay is as long as the round was. If the archive gives out before it ends, a new transfer compares all rows, as the round would have done.

**What remains.** A later round still has its new records in one stream. That is listed as a cause of [H70](../../docs/known-issues.md#h70), a fetch that is slower than the load.
