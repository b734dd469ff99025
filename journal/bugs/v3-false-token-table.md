# V3. One flipped bit in `tokens.json` made the cluster ignore revocations

**How it showed.** A bit flipped in a stopped replica's file turned version 3 into 7. Every node took that copy. `token revoke` then reported success, and the revoked
administrator went on writing, also after a restart (`tests/bugs/token_table_bit_flip.py`).

**Cause.** The table had no checksum, and a copy was judged by its version alone, even against the catalog.

**Fix.** The table has one encoding with a checksum, in the catalog, in gossip and on disk. A copy that is whole can still be false, so copies are now told apart by a
digest. Each sequencer notes which copies it and its neighbours hold, and then reads the catalog, as it already did every 2 s. A noted copy that differs is older or
false, and is replaced whatever version it claims (`membership/copy.rs`). No counter is raised to do that, so not even the largest version can block it. A node also
refuses any copy that would undo a revocation which it knows of.

The other small files were tried too. `membership` and the note in `/dev/shm` had checksums, and their formats are now pinned, like the table's. `root.hash` had
none: with a flipped bit, revoking the root token at that node would have left it in force elsewhere. It has one now.

**Test.** `the_catalog_overrules_a_copy_of_the_tokens_whatever_version_it_claims` and `a_node_does_not_start_with_a_damaged_hash_of_the_root_token`, on real
processes. `no_flipped_bit_goes_unnoticed`, for the table and for `membership`. Every seed of the simulator now restarts nodes from false tables.

**Cost.** Gossip's question is 16 bytes longer. A whole but false copy is believed for a few seconds, or for as long as no partition runs, on nodes that know no better.

**A hole in the first fix.** When every node restarted from an old copy, or none, the sequencers confirmed each other, and a revoked administrator wrote until the catalog had been
read (`tests/bugs/old_token_copies.py`). Now a sequencer serves only once it has read the catalog, or holds the same copy as one that has. Gossip has one more message for that.
Test: `sequencers_whose_copies_all_lack_a_revocation_run_nothing_until_they_have_read_the_catalog`. Cost: after a restart of all sequencers, none serves until a partition runs.
