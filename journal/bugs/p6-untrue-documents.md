# P6. Documents that were untrue

**How it showed.** The README gave "at most 1.46M" and "30 to 33 ms" for 200 partitions, where the last measured commit had 58% fail at 1.4M, and 51 ms. docs/api.md said that the
key `\xfflockstep/tokens` is `invalid`, and a write of it committed (`reserved_key.py`). docs/guarantees.md lacked the eighth promise.

**Cause.** The README's figures named no commit, so nothing showed when they went stale. The check of the key was removed when the tokens moved into the catalog, and no test missed it.

**Fix.** Each figure in the README is the latest of its kind, and names its commit. The key is refused again. The guarantees list promise 8, and say that it does not hold yet.

**Test.** `the_reserved_key_can_be_neither_read_nor_written`, in `crates/model/tests/keys.rs`. No test can tell whether a figure is current.

**Cost.** One comparison for each declared key.
