# L25. Two flipped bits cost a partition all three stores

**Found by** an independent test of durability and recovery, by a model.

**How it showed.** One replica was away, and each sibling had one flipped bit in a cold row. The first came back and gave up its checkpoint to fetch state. Its donor read the bad block and set its whole store aside, and then so did the other.
No replica served, though every row had two sound copies.

**Cause.** There were three.

- The only cure for damage was a whole store from a whole sibling, and a replica gave up its own before it knew that there was one.
- A donor offered a checkpoint that it had never read.
- Nothing read cold rows, so the flips could be months apart.

**Designs that were weighed, and not built.**

| Design | Why not |
|---|---|
| A transfer from two donors | Siblings have no checkpoint in common, and damaged ones cannot run to one |
| Parity in each table | It needs a new format, leaves old tables bare, and does nothing for a missing file |
| Serving on from a damaged store | A transaction that needs a lost row must wait, and every later one on its keys too |

**Fix.**

- A replica that finds damage keeps its store, and *salvages* it (`storage/state/salvage.rs`). Intact blocks need no index, one flipped bit is found by its checksum, and the other rows of a damaged block have checksums of their own. What may be missing is a *hole*.
- It asks both siblings for their rows within the holes, and chooses among the versions until each slot adds up to its checkpoint's keyed hash (`executor/repair/mend`). A replica answers that in every phase.
  The request is `WantRows` under ticket 0, which 0.2.0 ignores, so no format has changed. A real ticket is a 64-bit fingerprint.
- If that fails, it waits for a donor, and transfers only the rows that differ. A donor reads its whole store before it makes an offer. A store is set aside only if its damage cannot be located and there is an offer, or if it is outvoted.
- A thread reads every table at 4 MiB a second, past the kernel's cache (`storage/state/scrub.rs`).

**Where else.** `verify` on three damaged stores had the same end, and has the same cure. A sector that cannot be read stopped the replica each time it was met, and is damage now.
Sequencers set their logs aside too. Those are read only at a start and are trimmed within seconds, so their damage cannot add up unseen for long. They were left as they are.

**Tests.** `scattered_damage.py`, `cli/tests/program/damage.rs`, and two tests of salvage in `storage/tests/state.rs`. In an exploratory run, all three replicas were killed under load, and a random table of each got a flipped bit, a changed byte,
a zeroed sector, a cut or its removal. All 28 clusters came back with every row right.

**Cost.** The scrub reads 4 MiB a second, with 30 s between passes. A state transfer begins only after its donor has read its store once. A damaged replica does not serve while it reads its store twice. None of these was measured on a large store.

**What only one replica has.** No sibling can mend a summary, unfinished work, pending entries of the change log or a chunk of dated ids' records, since each replica takes its checkpoints at moments of its own.
With such damage on all three, the partition stopped for good (`every_summary_damaged.py`). So each table of those two families has a second file, from which a salvage takes intact blocks (`storage/state/copies.rs`).
The scrub checks the copies, and writes those that are damaged or missing. Release 0.2.0 removes them at its start, as tables that no manifest lists.
Parity was weighed, but does nothing for a lost file. Going back to the checkpoint before was too, but merges and trimmed logs soon end that one.

It costs two more syncs for each checkpoint, and doubles what is written and kept of records, modules and the sent log. That was not measured. A table gets no copy while it takes over a 16th of the free space.
`what_no_sibling_has_survives_…` and `a_copy_that_is_damaged_or_missing_…` in `storage/tests/state.rs` show it.

**What remains.** One of the three must be able to make its own checkpoint whole. None can if each has lost a row that was written between its checkpoint and each sibling's, since no sibling then has that value.
The log could compute it again, but a replica does not run on a store with holes. `every_newest_row_damaged.py` shows that. A second file of every checkpoint's rows would double their writing, and was not built.
Nor was parity at the end of each table. It would mend one bad sector in a table, but not a lost file.

**The manifest** was such a part too. Each store writes a copy before it, which only a salvage reads. A start renews a copy that differs.
That costs one more sync for each commit and each step of a merge. `every_row_survives_though_each_replica_has_lost_its_manifest` shows it.

The first try named it `MANIFEST.copy`, and an independent test of the fix, by a model, broke that. A replica that went back to 0.2.0 kept the file while its store moved on. With the manifest then lost, a salvage believed the copy and removed every newer table.
Distrusting a copy beside newer tables was dropped on paper, since every crash during a commit or a merge leaves such tables. The copy is named `MANIFEST.new`: 0.2.0 drafts each manifest under that name, so its first save ends the copy. That costs nothing.
`stale_manifest_copy.py` and `a_release_that_keeps_no_copy_of_the_manifest_leaves_no_outdated_one_to_salvage` show it.
