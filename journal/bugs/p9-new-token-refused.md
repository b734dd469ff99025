# P9. A new token is refused by a node that has not heard of it

**How it showed.** The [promise check](../../tests/promises/verdicts.md) created a token through one sequencer, and at once deployed with it through another. The answer was `unauthenticated`,
which is not retryable. That sequencer's log has the new table of tokens 12 ms after the first's.

**Cause.** Each node checks tokens against its own copy. `lockstep token create` waits until the nodes have stored the change, but `POST /v1/tokens` answers at once.

**Fix.** A token now holds the version of the table that first lists it (`platform/security/secret.rs`). A node whose copy is older answers `not_serving`, which is retryable.
Waiting in `create` would not do, since a node may be cut off for any time.

The version decides only which refusal an unknown token gets. The node neither waits nor asks anyone, so a forged version costs it one more hash and holds nothing. A node that has heard of a revocation
has a later version than the token's, and so refuses it for good, as before. A checksum over the cluster's id keeps the final answer for a mistyped token, and for another cluster's.

**Tests.** `a_token_is_refused_for_good_only_by_a_node_that_could_have_heard_of_it`, on real processes, and `tests/bugs/new_token_refused.py`, in which ten of ten new tokens were refused for good.

**Cost.** Tokens are 17 characters longer. A token from an earlier founding under the same cluster id gets the retryable refusal until the new table reaches its version.
