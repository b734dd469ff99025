# L6. A request was answered *saved*, and never ran

**How it showed.** A token that may only view used the id `{ann}order-17`. Checkout's payment under that id was then answered *saved*, and had no effect
(`saved_without_effect.py`). The same happened within one token, and to a caller who had not asked for *saved* but got it at a timeout.

**Cause.** *Saved* is given when a request is ordered. Only when it runs is its id's record read. The documents and all three checkers excused this.

**Fix.** A request that leaves a record is *saved* only if no other request can have its id: the sequencer made the id, or the request has `id_is_random`, which each client sets
for the ids that it makes. Any other gets its outcome, `id_reused` or *unknown*. One function, `Submission::can_be_saved`, decides for both kinds of *saved*.

Ids for each token would have left the reuse within a token, and a repeat under a rotated token would have run twice. Reading the record first takes a trip
through the partition, which is all that the outcome takes.

**Tests.** The two stories `a_payment_under_a_taken_id_…` in `crates/sim/tests/ids.rs` fail without the fix. The simulator's audit and both checkers now demand that
whatever is *saved* commits or aborts, and their loads send both kinds of id.

**Cost.** One more field in a request. Under a chosen id, `saved_only` is as slow as the outcome, and while a partition is down the answer is *unknown* where it was *saved*.
A sequencer cannot tell whether an id is random, so a caller who sets the field by hand for an id that is not gives up the protection for that request. No other caller can take it away.
