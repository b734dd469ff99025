# P34. With a retention of receipts, a reused id can end *unknown*

**Found by** a check of the promises, by a model. Its [first fix](../final-check.md) left this case, which is open.

**How it shows.** A different request under a chosen id that is on record gets *unknown* in place of `id_reused`, if its sequencer has sent it twice, as in a change of leader.

**Cause.** The other copy could still run if the receipt expired first, so the gateway gives up at the first result.

**Tried, and undone.** The gateway waited for the other copies' results. But a copy that a deposed leader has lost gives none, so the simulator's story still ended *unknown*, and only at its timeout.

**Left to try.** From format 18, the result could say whether the receipt outlives every copy. That leaves only a receipt's last ten seconds.

**Test.** `known_issue_p34_a_reused_id_is_refused_under_a_retention_too` shows it.

**A further try** is in `32ed15ce`, which was undone for [other reasons](r31-fast-clock-drops-receipts.md).
