# V11. A table of tokens that was forged in one folder spread to every node

**How it showed.** A table that was written into a stopped node's folder, with a right checksum and a higher version, spread by gossip (`tests/bugs/forged_token_table.py`). It was believed until a sequencer next read the catalog:
for 2 s, or for as long as no partition ran.

**Cause.** Anyone can compute a checksum. And a node has to believe its stored table before anyone confirms it, or nobody could ask for status, or run `recover`, in an outage.

**Fix.** A node now seals the file with an HMAC (`platform/security/seal.rs`). The key is in its `NODE.pem`, which the threat model already takes to be secret, and which is not in the folder.
A file without the right seal counts as lost, and a peer sends the true table. The key follows from the authority's key, so renewing certificates locks nobody out.

**What a seal does not do.** An older file of the same node still passes, which is [V3's case](v3-false-token-table.md). And whoever can rewrite a node's log or rows can change any data, the catalog included.
That is outside [what the guarantees assume](../../docs/guarantees.md#what-is-assumed-throughout), by which damage shows as a bad checksum or as an older copy. The threat model now says so too.

**Attacked afterwards.** A node refused to start with a `NODE.pem` from another tool or an older version, since that has no such key. It now derives one from its private key
(`a_certificate_from_another_tool_…`, and both tests in `program/certificates.rs`, which had failed).

**Tests.** `a_table_of_tokens_that_is_forged_in_a_nodes_folder_is_believed_nowhere`, on real processes, the unit test in `seal.rs`, and the script. They replace an expected failure that handed the forged table straight to gossip,
which only a holder of a node's key can still do.

**Cost.** `NODE.pem` has a third section. After a change of the CA, or of a private key that another tool made, a node knows only the root token until it reaches a sequencer.
