# V28. A range beside many keys causes unpaid copying

**Found by** an independent test of roles, by a model.

**How it showed.** A call with a range of 12,000 rows and 4,090 keys before them took 100 ms in place of 38, and its token got `partition_unavailable`.

**Cause.** The range's rows are gathered first, and each key is then inserted before them all.

**Fix.** A replica gathers the ranges after all other accesses, and each page is merged in by one sort.

**Elsewhere.** By reading, a host inserted each key that a call creates into its loan one by one, before up to 16,384 rows. It now makes all their places by one sort. A reconnaissance query inserts its rows too, but carries few.

**Test.** `range_beside_keys.py`. No call is refused, and the other token's median is 20 ms on a busy machine.

**Cost.** None that we know of.
