# V18. A revoked admin token could list the tokens at a sequencer that had not heard

**Found by** an independent check of the promises, by a model.

**How it showed.** A sequencer missed a revocation, and restarted while its peers were paused. It listed its old copy of the tokens to the revoked one: names, roles and rights, and no secrets.

**Cause.** `token list` answered from the node's copy, so that it would work whatever else is down.

**Fix.** That of [V19](v19-revoked-token-moves-backup.md): a node in doubt about its copy refuses the list, as it does every route but status and recovery.

**Cost.** Good tokens get no list from such a node either. A node that has heard from nobody holds the same files whether or not a token was revoked meanwhile, so no design can serve the one and refuse the other.

**Tests.** `revoked_token_lists.py`, and `revoked::a_node_that_may_have_missed_a_revocation_serves_only_status_and_recovery`.
`security::checkout_and_status_go_on_while_partitions_and_sequencers_are_lost` demanded the list from a lone sequencer after its restart, which is this bug. It demands the list while a majority runs, and the refusal afterwards.
