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

**What is left.** The first answer is still believed. So a missing row or a flip in the cache can give wrong answers until the second result arrives. Only waiting for two results would prevent that.
