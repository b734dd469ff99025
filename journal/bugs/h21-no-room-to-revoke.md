# H21. No token could be revoked beside a very large backlog

**How it showed.** Two partitions died with a backlog of 0.74 of the log's share. The lane's leader then dropped every batch, and an administrator's read of the tokens, with which a revocation begins, ended *unknown*.
Larger backlogs did the same. With several lanes the gateway tries another, so it took the same trouble in all of them.

**Cause.** Gateways let an administrator pass, but the lane's leader could not tell whose batch it had. It drops a batch that would take the room for the next copy-forward, which at 0.74 is all the room there is.
And it drops every batch once the log is full. The eighth that gateways leave for administrators does not stop copy-forwards, so the copy of one of two dead partitions could take it.

**Fix.** An administrator's *remedies* travel in batches of their own (`Handling::Remedy`): changes to tokens, roll-backs, disabling and enabling, and the reads that precede them. A leader takes such a batch
as long as the log stays within its greatest size. Other batches and copy-forwards stop a 128th short of that, which is about half a megabyte with the least budget.
Each sequencer's own read of the tokens, every two seconds, is no remedy, or those reads would use the room up.

**A hole in the first fix.** A sequencer can confirm a revocation and die before it has told any other node. Only those routine reads then find it, and beside a full log, or a full share of epochs, they no longer ran.
So the revoked token stayed in force for the whole outage. Every sequencer sees in the epochs when the catalog may have changed, and its routine reads are now remedies until one has seen that change
(`a_revocation_beside_a_full_…_is_found_although_its_sequencer_told_nobody`, in `remedies.rs` and `retention.rs`). Each change costs one small read for each sequencer. A [false copy](v3-false-token-table.md) of the tokens was no longer
overruled either. So a sequencer's read is also a remedy while it holds a version that it has not read from the catalog. `tests/bugs/token_reads_add_epochs.py` shows both.
A false copy that no sequencer takes still waits for the next change, or for room. That is part of H3 (`false_tokens_beside_full_logs.py`), and no fix was tried.

**Tests.** `a_token_can_be_revoked_beside_a_backlog_of_any_size` and `routine_reads_of_the_tokens_take_none_…`, in `crates/sim/tests/remedies.rs`, and `a_large_batch_beside_copies_leaves_the_room_for_remedies`.

**Cost.** The largest backlog that can be copied forward is a 128th smaller. Requests were refused beside one of that size already. A remedy can take the room that such a copy needed, and no log is then trimmed until the partitions are back.

**Not a remedy.** A deploy brings megabytes, which are added to the backlog of every dead partition, so it still needs ordinary room. That is part of [H3](h3-stuck-keys-spread.md) (`known_issue_h3_a_module_can_be_deployed_…`).

**The room has an end** while nothing is trimmed, which is part of H3 too. Each change to the tokens writes their whole table into it, which can be 256 KiB. An administrator's listings use it too (`known_issue_h3_a_token_can_be_revoked_after_…`). So do watermarks, by arithmetic within hours, if a copy-forward has
taken all the rest of the log.
