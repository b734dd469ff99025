# A lost batch shut its sequencer's gate to large requests

**How it showed.** On 2 draws of 16, a story's first write of 7 MB had no answer in 5 s, in a calm cluster. Its batch had been lost in an election.

**Cause.** A sequencer's own gate measures its queue by the age of the oldest batch that is not yet ordered. A lost batch counted until a later one was ordered, so that age grew without end.
While the measured wait is long, the backlog of large grants does not drain, and the request's second copy was never granted. Any small request through that sequencer ended the wait,
so only a quiet one was affected, such as that of a bulk load.

**Fix.** Batches that were written off count only while another is on its way (`Proposals::queueing_delay`). Under overload there always is one, so the measure is unchanged there.

**Test.** `a_large_write_whose_batch_is_lost_is_sent_again_…` in `crates/sim/tests/stuck.rs`, and a planted bug that names it.
