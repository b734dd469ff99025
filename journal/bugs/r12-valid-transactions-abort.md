# R12. Valid transactions with ranges aborted

**Found by** independent tests of procedures and of a record of requests, by a model.

**How it showed.** Three kinds of request aborted, for good under their ids.

| Request | Cause | Fix, from format 18 |
|---|---|---|
| `delete_first` after another deletion under its prefix | A page needs one more declared row for each key that has been deleted, and an update declared exactly N | The frontend widens the range after the fingerprint has been taken, so a repeat across the upgrade is still the same request |
| the longest page after a removal | The widened limit was validated like a caller's | The longest range always serves. If it is full and the page needs rows beyond it, the abort is `too_large` |
| a 17th page under a declared prefix, with a token that may not read | Such a call is traced, and each page counted as one of 16 ranges | Ranges under the caller's prefixes have 16 places of their own, and a further one is traced as its prefix |

**Tries.** Tracing the prefix only when the shared 16 places were full was argued and dropped: 16 pages under the prefix and then one declared range elsewhere would still abort.
Replacing earlier ranges in the trace by their prefix would change entries that the gateway already takes for certain. Asking for the whole prefix in the second case
would fail a page deep inside a large prefix.

**Elsewhere.** Scans of over 4,096 prefixes under a declared one had the same mistake, and now count with the keys under it. `explain` reruns an entry in the earlier format first, since an
entry does not name its format. V9's limit of 16,384 touched keys remains.

**Tests.** `crates/model/tests/ranges.rs` runs each case in formats 17 and 18, and compares 3,000 random updates with their mutations one by one. The scripts are
`delete_first_after_delete.py`, `longest_page_after_delete.py` and `pages_under_prefix.py`. `tests/migration/test_rolling.py` sends such requests through an upgrade from 0.2.0.

**Cost.** A new format. A traced call can declare 32 ranges. A `delete_first` reads one more row for each earlier deletion.

**Second try.** An independent test of this fix, by a model, found an update that 0.2.0 commits and that had become `too_large`: a `delete_first` of 5,000 under an empty inner prefix, and then one of a single row under the
outer, which has 10 MB (`widened_range_too_large.py`). The range was widened by what *may* have been deleted. The widened ranges are now guesses, like those of reconnaissance: a run that is too large with them is stale,
and its trace gives the lengths that it needs. Beginning with the caller's lengths was argued and dropped: beside steady appends to the inner prefix, every run would need more than the last. Such an update is never answered *saved*.
