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
With such damage on all three, the partition stopped for good (`every_summary_damaged.py`). The same goes for a row that was written between a replica's checkpoint and each sibling's (`every_newest_row_damaged.py`).

The first cure was a second file for each table of the two families that no sibling shares. That did nothing for rows, and has been replaced. These were weighed for rows:

| Design | Why not |
|---|---|
| A replay from a sibling's older value | That sibling has holes too. If the transactions in between read them, as trades do, nobody can compute the row |
| A replay with guesses in the holes, whose results count only if they fit a checkpoint's hash | It is safe, but works only by luck for the same reason, and needs a whole replica that sends and stores nothing |
| Going back to the checkpoint before | Merges and trimmed logs soon end that one |
| A copy of every checkpoint's rows | It doubles their writing, and would have to outlast merges |

**Parity.** Each table has a file of Reed-Solomon shards (`storage/state/parity.rs`), from which a salvage computes what is lost before it asks a sibling. It needs neither a sibling nor the log, so a row survives even if all three have lost it.

- A large table can lose 64 KiB of each 2 MiB, in any 1 KiB pieces of either file.
- A table of up to 1 MiB (or an 8,192nd of its disk), or of a family that no sibling shares, can be lost whole.
- The scrub checks the files, and writes those that are damaged or missing, such as for the tables of 0.2.0. A disk that is near its floor gets only those of unshared families.

The first try kept each shard's checksum once, so one bad record of the parity put 32 sound shards in doubt. Its test failed on that, and each checksum is now kept twice.

An independent test of the fix, by a model, found that an emptied replica never caught up beside nearly full siblings that had no parity, since its own took the room (`parity_takes_transfers_room.py`).
A commit that would wait for room now removes the parity of shared families first, file by file. The scrub writes it again once there is room.
The same test then found that this gave up the parity of a table whose damage nobody had noticed yet. So each table is read first, and a damaged one keeps its parity (`full_disk_drops_needed_parity.py`).
Sound tables are bare after a full disk until the scrub gets to them, which takes 40 minutes for 10 GB.

Four tests in `storage/tests/state.rs` show it, and `rows_survive_that_every_replica_has_lost` in `damage.rs`. The tests of mending from siblings remove the parity too, since they would no longer get that far.
The store's tests of merges count its tables as before, and bound the parity apart.

It costs 4% more disk and writing for large tables, up to 7% on a disk of 64 MiB, and double for small tables and the unshared families. Each table takes one more sync, and the code's lookup tables take 8 MiB of memory.
The effect on throughput and latency was not measured. Release 0.2.0 ignores the files and does not remove them, so they stay after going back to it, until the next upgrade.

**What remains.** A partition still stops if each replica loses more than its parity can mend, such as a whole file of over 1 MiB, with a row whose value no sibling has stored. `every_newest_row_damaged.py` with `CASE=large` shows that.
So does damage to all three before the first scrub after an upgrade has written their parity.

**The manifest** was such a part too. Each store writes a copy before it, which only a salvage reads. A start renews a copy that differs.
That costs one more sync for each commit and each step of a merge. `every_row_survives_though_each_replica_has_lost_its_manifest` shows it.

The first try named it `MANIFEST.copy`, and an independent test of the fix, by a model, broke that. A replica that went back to 0.2.0 kept the file while its store moved on. With the manifest then lost, a salvage believed the copy and removed every newer table.
Distrusting a copy beside newer tables was dropped on paper, since every crash during a commit or a merge leaves such tables. The copy is named `MANIFEST.new`: 0.2.0 drafts each manifest under that name, so its first save ends the copy. That costs nothing.
`stale_manifest_copy.py` and `a_release_that_keeps_no_copy_of_the_manifest_leaves_no_outdated_one_to_salvage` show it.

**No code can close the rest.** Let a row's newest value be destroyed on all three disks, beyond their parity, and let the log that wrote it be trimmed. Two clusters that differed only in that value then have the same bytes everywhere, so no program can answer rightly in both.
More parity moves the limit, and a log that is never trimmed needs a disk without end. All three members have then failed, where the promises assume a majority. The partition refuses, and gives no wrong answer. [The guarantees](../../docs/guarantees.md#what-is-assumed-throughout) state the assumption.
Serving the partition's other rows was not pursued: the lost keys' names are gone too, so a read could not tell a lost row from one that never was.

## A second look

**The limit, for any design.** Let a store have bounded disks, and take overwrites without end. Write a random value. Whatever can give it back is then a set of bytes on some machines, since the value cannot be computed from anything else.
Damage that destroys that set leaves two histories, which differ only in the value, with the same bytes everywhere. So every design has a least damage that loses a row, and can only choose how many machines it must reach.
For a row at rest that is three here, and the backup's target as a fourth. To outlast any damage to three machines takes a fourth, which is what a backup is.

**The test is not at that limit.** In `every_newest_row_damaged:large` the replicas stop one by one, so the last write has reached only one checkpoint, and is still in the log. It is a blind write of all the lost rows. The information therefore survives, and the argument above does not excuse this case.

| Design | Why it was not built |
|---|---|
| Replay from a damaged checkpoint with the holes unknown, where a blind write fills a hole and a read of one stops the replay | It would pass the test. A trade reads what it writes, so it saves hardly any real row, and every read of the executor needs a third answer |
| Parity for the whole of each table, until both siblings have a later checkpoint | It doubles every checkpoint's writing. The same three faults a minute later still win |
| Keep the log until all three replicas have two later checkpoints, and the tables of the earlier one | A dead replica then stops the trimming, which is a likelier fault than this one |
| Fetch the lost slots from the backup by itself | It is the only one that adds a machine. It turns a restore into a repair, which is a feature, and helps no cluster without a backup |

None was tried in code. L25 stays open.
