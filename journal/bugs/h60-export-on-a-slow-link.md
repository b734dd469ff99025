# H60. An export behind a slow link failed

**Found by** looking for the mistake of [H39](h39-feed-on-a-slow-link.md) elsewhere.

**Cause.** A page of a change log had 5 s, and one of a snapshot 30 s, however steadily its bytes came. The export then asked for the same page again.

**Fix.** Both use the feed's rule, in `client/page_timeout.rs`: a call may take four times as long as the last page or timeout did. A renewal of a snapshot's lease does not count, since it is always quick.

**That was not enough,** as an independent test of the fix found, by a model. After a timeout, an export begins the slot again. If the slot's first page compressed well, it came quickly, and took the timeout back to 30 s and the count of failures to 0.
The second page then timed out for ever. So a snapshot's timeout never shrinks, and only new rows or slots reset the count. Backups read snapshots with the same timeout.

**Elsewhere.** `explain` still has 5 s for a record with its module's code.

**Tests.** `export_on_slow_link.py`, `export_loops_on_slow_link.py`, and the test in `page_timeout.rs`.

**Cost.** After a timeout or a slow page, an export or a backup takes longer to give up on that replica if it is paused: up to ten minutes for a page.
