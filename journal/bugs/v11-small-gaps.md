# V11. A full pool blocked deploys, a flood cut handshakes, and a new token was called unknown

All three were found by reading, while attacking the fixes of [V1](v1-header-overdraft.md) and [V3](v3-false-token-table.md).

| How it showed, and why | Fix | Test |
|---|---|---|
| Hostile tokens that filled the tokens' pool blocked deploys, since only roll-backs and switches could draw on the administrators' pool | deploys draw on it too, and it has room for the largest module at the smallest budget | `the_largest_deploy_is_read_when_the_pool_is_full` |
| A flood of connections cut other callers' handshakes, since the oldest connection without a token gave way | the oldest from the address that has the most gives way. An IPv6 network counts as one address | `a_flood_of_connections_from_elsewhere_pushes_out_only_its_own` |
| After all sequencers restarted from old copies of the table, a newer token got `unauthenticated`, on which clients give up | until it has read the catalog, a sequencer answers an unknown token with `not_serving`, which is retryable, unless it has just seen that token revoked | `sequencers_whose_copies_all_lack_a_revocation_run_nothing_until_they_have_read_the_catalog` |

**What cannot be fixed.** Before its handshake ends, nothing but its address tells a caller from a flood. A flood from the caller's own address, as behind a proxy, or from more addresses than there are places, can still cut it.

**Cost.** The pool for status and metrics is a quarter smaller. A crowded node groups its waiting connections at each new one.
