# V11. A tag whose prefixes were always in use never left the cache

**How it showed.** While setting up a trial of large loans. One caller wrote 7 MB at a time under new prefixes of one tag. A replica that trailed its siblings cached 340 MiB where its share is 64, and
took 699 MiB of a budget of 512 (`tests/bugs/large_shared_loans.py`).

**Cause.** A task that names a prefix locks its whole tag, and no row of such a tag was evicted. On a replica with a backlog there is always a next task, so the tag only grew.

**Fix.** Such a tag is now shed too, once it takes half the cache and four times what a transaction may read. Shedding may undo a task's loads, so it happens at most once for each such task that finishes (`state/cache.rs`).

**Test.** `a_tag_whose_prefixes_are_always_in_use_is_shed_but_only_once_for_each_task`.

**Cost.** The tasks that wait for such a tag read their rows again.
