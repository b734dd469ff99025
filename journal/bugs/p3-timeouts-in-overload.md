# P3. In an overload, timeouts were not kept

**The rule for overdue requests is superseded.** The API now [refuses the excess before it joins the queue](../levelling-off.md).

**How it showed.** Beside a flood of 2M requests a second, most requests with a timeout of 200 ms were answered, and run, after twice that, the last after 2 s (`intake_queue.py`).

**Cause.** A token's requests waited for the sequencer's core in a queue that only memory bounded. No gate saw that wait, and a timeout began when its request left the queue.

**Fix.** A timeout counts from when the API reads the request, and the gateway refuses one whose time is up before it is sent to the log. The queue is bounded in time (`frontend/src/relay/queue.rs`).
Once sixteen of the core's turns have not emptied it, requests that have waited for 100 ms are refused as `overloaded`, but for a few of each kind, and fewer for each key, in each turn. So requests that only share a token with a flood go on.
At first only the kind counted, and on a busy machine a flood on one key then got 11% of the other updates refused.
Counting turns keeps a core that has merely stalled from refusing what gathered meanwhile.

Letting the sequencer's gate see the wait was considered and not tried. The core would still have to refuse each request itself, and one token's flood would slow the gate for all.

**A gate also rested a token for a long request that had expired in line.** If rests were longer than a copy's life, every grant went to such a request, and the token starved. That failed
four simulator seeds. A grant that finds its request gone, or whose copy is not sent after all, is now given back. A request that ends between two of its gates has still paid the first.
That starved no token in a trial with reads of 7 MB and timeouts of 150 to 600 ms, and a late refund would let a token save up for long runs in a row.

**Tests.** The three newest of `frontend/src/relay/queue.rs`, and `a_token_does_not_rest_for_calls_that_expired_in_line`.

**Cost.** While a token sends more than the sequencer's thread can take in, and spreads that over many keys, its other calls of the flooded procedure are refused with the flood, where they used to wait for seconds.
A timeout shorter than the queue's bound can be answered as late as that bound.
