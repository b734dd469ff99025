# R3. A call with `discover` aborted for rows that it never touched

**How it showed.** A procedure returned a summary of two bytes, and scanned a long log only if the summary was absent. With `discover` it aborted as `too_large`
every time, and that was final for its id (`phantom_keys.py`). A call that really needed 4,097 keys was refused as `stale`, which says to retry.

**Cause.** A trial run takes unread keys for absent, and whatever it went on to touch stayed declared. A replica could not tell those guesses from the caller's own keys.

**Fix.** A transaction says whether it holds guesses (`model/src/discovery.rs`). If it does, a run that reads too much is stale, and so is one that scans and runs out of
fuel, since a scan pays for every declared key. The gateway then drops the guesses and has each run list its accesses in order. That list is certain up to the first one that
was undeclared. The gateway declares as much of the list as fits, by bisection (`gateway/search.rs`). If the certain part does not fit, one more run checks that the call still makes
those accesses, and only that run aborts. Without that run, a summary that was written during the search would leave an abort at a position where the call is small.

**Tests.** The last four stories of `crates/sim/tests/discovery.rs`. All fail on the old rules.

**Cost.** One byte in every transaction. A call whose guesses are too large takes a few more runs, or about two for each doubling of its keys, and all are charged in full.
During a search, keys that can only be found one at a time take a run each. The size that makes a call abort was measured one run earlier, so rows that are deleted in those
milliseconds still count.
