# R2. A replica with a changed row answered wrongly for ever, and `verify` passed

**How it showed.** One byte of one replica's row was changed, with a valid block checksum, as a bit flip before a checkpoint leaves it. Up to a third of the reads named the wrong
owner of a sword, while `verify` said that all replicas match (`tests/bugs/changed_row.py`).

**Cause.** The state hash is a running sum, which nothing compared with the rows. A differing result was only counted.

**Fix.**
- A row gets a checksum of its key and value as it enters the write buffer. It is tested before the checkpoint and at every load (`executor/src/state/checksum.rs`). Idempotency records get theirs
  at the checkpoint. A state transfer copies the checksums. A replica that finds a bad one [sets its store aside](l3-deleted-sound-data.md), and has answered nothing from the row.
- A checksum cannot show a row that is missing, or a bit that flips in the cache. So a sequencer that sees two results or loans differ tells every partition that the request names. Their replicas
  drop what they have in memory, scrub their stores, and replay (`Replica::recheck`). All three do, since two copies do not say which is right.
- `verify` has each replica scrub a fresh checkpoint while it serves. A replica that finds damage remembers that for the same `verify`, even if it has repaired itself meanwhile.

**Tests.** `crates/cli/tests/program/rows.rs` has one for each of the three. The simulator now flips bits in any stored row or record, and excuses no answer or hash for it.

**Cost.** Four bytes a row, and a hash at each write, checkpoint and load. `verify` reads every store, and takes a checkpoint. After differing results, the partitions concerned
serve nothing while they read their stores. They then ignore further differences for ten times as long, and 30 s at least.

## Rows that vanish, and bits that flip in the cache

**How it showed.** With one row deleted from a replica's store and its siblings dead, a read said that the sword had no owner. A checksum travels with its row, so it cannot show that the row is gone,
is an older version of itself, or has come back after its deletion. One flipped bit in a key during a compaction can do any of these. The cache had no checksums at all.

| Option | Verdict |
|---|---|
| believe a result only when two replicas agree | waits for the second quickest, and still lets a lone replica answer wrongly |
| a sum for each range of keys | ranges must be split and joined, and a read of one key must scan its range, with all its tombstones |
| link each row to its neighbour | does not show an older version, and each insertion needs a read |
| **a second entry for each key** | chosen: a commit reads nothing, and a state transfer does not change |

**Fix.**
- Each commit also writes a *witness* of each key, a digest of the key and its value, in a far part of the store. Every read of a key or a range must agree with the witnesses
  (`executor/src/state/witness.rs`). That covers idempotency records and the summary too. The keys of deletions in the write buffer, which had no checksum, are now summed.
- The cache checks each key that it compares and each value that it gives (`state/guarded.rs`). That includes tags, deleted keys and the ends of known ranges. On a mismatch the replica [begins again from its store](p8-cached-row-changed.md).
- Only an admin may ask for a scrub. Any reader could keep one running half of the time.

**Tests.** `a_replica_does_not_answer_as_if_a_vanished_row_had_never_been` kills both siblings. Unit tests damage each row and witness of a store under every read, and each byte of a cached tag. The simulator removes any stored key,
or undoes a recent write, and excuses no answer. The router's handling of a differing loan has a test.

**Cost.** Twice the entries on disk, and twice the reads for a cold row. A witness takes its key and 16 bytes, so a store of tiny rows doubles, and [sizing.md](../../docs/sizing.md#each-node) now says how to count them. A cached row takes 8 bytes more.

**Not covered.** The same damage to a row and to its witness, which takes two faults: `verify` and differing results still catch that. And memory that holds no row, as [guarantees.md](../../docs/guarantees.md#what-is-not-promised) says.
