# P16. `lockstep try` committed what a cluster aborts

**Found by** an independent test as a new user, by a model.

**How it showed.** A call that writes and returns over 64 KiB committed in `try`, and was `too_large` in a cluster. With 17 ranges, `try` ended with an error where a cluster aborts.

**Cause.** `try` called the sandbox, and so passed by the limits that `evaluate` applies around it.

**Fix.** Its second run goes through `evaluate`, which also brings the limit on rows read. Accesses that cannot be declared are a `too_large` abort. That was the only try.

**Elsewhere.** `explain` already used `evaluate`.

**Test.** `try_ignores_result_limit.py`. **Cost.** None.
