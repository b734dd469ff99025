# P40. A burst is refused as `partition_unavailable`

**Open.** Found by an independent test of the core, by a model.

**How it showed.** With 18 nodes on four cores, every rate rose 15-fold for 3 s. Up to 4,000 requests got that code, though no node failed. 0.2.0 gave it to 174.
`the_largest_transaction_can_be_read…` also failed once with it, at a load of about 70 on 32 cores.

**Cause.** Not traced. A guess is that a starved partition's reports come too late.

**Test.** `burst_called_unavailable.py`, on four cores.
