# P34. With a retention of receipts, a reused id can end *unknown*

**Found by** a check of the promises, by a model. Its [first fix](../final-check.md) left this case.

**How it shows.** A different request under a chosen id that is on record gets *unknown* in place of `id_reused`, if its sequencer has sent it twice, as in a change of leader.

**Cause.** The other copy could still run if the receipt expired first, so the gateway gave up at the first result.

**Tried, and undone.** The gateway waited for the other copies' results. But a copy that a deposed leader has lost gives none, so the simulator's story still ended *unknown*, and only at its timeout.

**Fix.** The gateway waits until each earlier copy is in the log already, or can never get there, since its lane has taken a later batch or moved on to a later term. Then it sends one more.
That copy follows them all, and would find the record of any that had run. So its refusal is final. A first version sent copy after copy while it waited.

**Test.** `a_reused_id_is_refused_under_a_retention_too`, which was the expected failure. The test beside it no longer asserts that the answer is *unknown*.

**Cost.** Such a request passes through the log once more. If a copy lies in a lane that stays down, the answer is still *unknown*, since that copy may yet run, and it now comes at the timeout.
