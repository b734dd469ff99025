# P5. The state hash could be forged

**How it showed.** Two values of 32 bytes, made by one subtraction, had the same hash. `verify` would have missed replicas that differed in just that way.

**Cause.** Rows were hashed with XXH3, which is not meant to resist a forger. A strong hash alone would not have helped: among a few hundred known hashes of 128 bits, lattice reduction finds some that add up to nothing.

**Fix.** Rows and idempotency records are hashed with BLAKE3 under a secret key (`HashKey` in `model/src/hash.rs`). Callers see only a keyed hash of the sum, since two sums would give away the hash of the row that was written
between them. The key is derived from the charter, which all nodes hold and which is random. So `GetStanding`, which gives the charter, now needs an admin's token. An admin can thus learn the key, as can anyone in a cluster
without tokens. A multiset hash that needs no key would have taken 2 KB for each epoch's hash, or about 10 µs a row.

**Tests.** `a_caller_cannot_make_two_values_with_one_state_hash`, `two_empty_clusters_show_different_state_hashes`, and `only_an_admin_can_have_the_stores_scrubbed_or_learn_the_key_of_the_state_hash`.

**Cost.** BLAKE3 in place of XXH3, for each row that is written or replaced and for each record. `lockstep replace` needs an admin's token. The hashes of two clusters can no longer be compared.
