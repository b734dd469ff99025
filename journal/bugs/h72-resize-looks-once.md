# H72. A resize gave up on one look at a node

**Found by** CI, where `ids_the_feed_the_backup_and_clients_go_on_through_changes_of_the_lanes` failed with "seq-0-0 does not serve: start or replace it". That sequencer was running.

**Cause.** `resize` judged its preconditions by one round of statuses. A sequencer says that it does not serve during any election in its lane, after a write has waited for a second, or while it is 100 epochs behind. The message did not say which, so the trigger of that run is not known. 0.2.0 has the same code.

**Fix.** The command says what it waits for, with the node's own reason, and fails only if that lasts for 30 s. The test that failed is unchanged.

**Elsewhere.** The check of each partition's replicas had the same fault, and shares the fix. `upgrade finalise` needs only an answer within 10 s, and `init`, `recover`, `replace` and `backup` already ask again.

**Test.** `a_resize_waits_for_nodes_that_are_away_for_a_moment` pauses nodes at both checks, and fails without the fix.

**Cost.** With a dead node, the error comes after 30 s. The note comes at once.
