# R60. An answer could come without a mark, so that its loss went unnoticed

- **Found by** a review of the journal's caveats, by a model: see [R48](r48-mark-trails-answer.md).
- **How it showed.** A payment that waited while a new branch began was answered as committed, with no mark.
- **Cause.** A mark of the new branch could have replaced a lost one that the caller had got meanwhile, so the node gave none. The Rust client likewise dropped a mark that it could not take, and kept the answer.
- **Fix.** Such a call is *unknown*, as a pipeline's requests already were. Its repeat gets the answer with a mark. `Mark::hear` now returns an error, which no caller can overlook.
- **Dropped.** Giving the new mark costs nothing, and is safe for the clients. It is not for a plain caller that keeps the greatest mark of several calls.
- **Cost.** Calls in flight when a branch begins must be repeated, if they have presented a mark.
- **The old configuration** of [R47](r47-stale-configuration.md) needed format 17, which this release does not run. `late_sequencer.py` is clear on 0.2.1's program in format 18, which is what runs before `upgrade finalise`.
- **Tests.** `answer_without_mark.py`, and `a_call_that_outlasts_the_start_of_a_branch_is_unknown`.
