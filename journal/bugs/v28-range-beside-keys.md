# V28. A range beside many keys causes unpaid copying

**Found by** an independent test of roles, by a model.

**How it showed.** A call with a range of 12,000 rows and 4,090 keys before them took 100 ms in place of 38, and its token got `partition_unavailable`.

**Cause.** The range's rows are gathered first, and each key is then inserted before them all.

**Not fixed,** and no fix has been tried. Gathering the ranges after all other accesses would avoid the insertions.

**Test.** `range_beside_keys.py` is the expected failure.
