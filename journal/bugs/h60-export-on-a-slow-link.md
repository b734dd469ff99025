# H60. An export behind a slow link failed

**Found by** looking for the mistake of [H39](h39-feed-on-a-slow-link.md) elsewhere.

**Cause.** A page of a change log had 5 s, and one of a snapshot 30 s, however steadily its bytes came. The export then asked for the same page again.

**Fix.** Both use the feed's rule, in `client/page_timeout.rs`: a call may take four times as long as the last page or timeout did. A renewal of a snapshot's lease does not count, since it is always quick.

**Elsewhere.** `explain` still has 5 s for a record with its module's code.

**Test.** `export_on_slow_link.py`.

**Cost.** After timeouts in a row, an export takes longer to give up on a paused replica.
