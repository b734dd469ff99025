# H21. No token could be revoked beside a very large backlog

**How it showed.** Two partitions died with a backlog of 0.74 of the log's share. The lane's leader then dropped every batch, and an administrator's read of the tokens, with which a revocation begins, ended *unknown*.
Larger backlogs did the same. With several lanes the gateway tries another, so it took the same trouble in all of them.

**Cause.** Gateways let an administrator pass, but the lane's leader could not tell whose batch it had. It drops a batch that would take the room for the next copy-forward, which at 0.74 is all the room there is.
And it drops every batch once the log is full. The eighth that gateways leave for administrators does not stop copy-forwards, so the copy of one of two dead partitions could take it.

**Fix.** An administrator's *remedies* travel in batches of their own (`Handling::Remedy`): changes to tokens, roll-backs, disabling and enabling, and the reads that precede them. A leader takes such a batch
as long as the log stays within its greatest size. Other batches and copy-forwards stop a 128th short of that, which is about half a megabyte with the least budget.
Each sequencer's own read of the tokens, every two seconds, is no remedy, or those reads would use the room up.

**Tests.** `a_token_can_be_revoked_beside_a_backlog_of_any_size` and `routine_reads_of_the_tokens_take_none_…`, in `crates/sim/tests/remedies.rs`.

**Cost.** The largest backlog that can be copied forward is a 128th smaller. Requests were refused beside one of that size already. A remedy can take the room that such a copy needed, and no log is then trimmed until the partitions are back.

**Not a remedy.** A deploy brings megabytes, which are added to the backlog of every dead partition, so it still needs ordinary room. That is part of [H3](h3-stuck-keys-spread.md) (`known_issue_h3_a_module_can_be_deployed_…`).

**The room has an end** while nothing is trimmed, which is part of H3 too. An administrator's listings use it (`known_issue_h3_a_token_can_be_revoked_after_…`). So do watermarks, by arithmetic within hours, if a copy-forward has
taken all the rest of the log.
