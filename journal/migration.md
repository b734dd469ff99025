# Migration: the old program finishes its logs, on copies

**The problem.** The format went from 5 to 13, and each version refused the folders of the last. A converter of stores is not enough, because a cluster has no clean stop. After `lockstep up` was
stopped under load, nine replicas had nine different epochs, up to 1,443 behind an acknowledged write, and eight had unfinished transactions in their checkpoints.

**The decision.** `lockstep migrate` has the operator's old program run the logs to their end, converts the stores with frozen readers, and founds a new history on them. `crates/migrate/src/lib.rs` lists the steps.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who runs the old logs? | link every old engine | outcomes depend on the engine, down to fuel and abort messages. Four engines, for ever |
| | the old program | chosen. Only stores need readers: about 900 lines for four formats |
| Where does it run? | on the real folders | it repairs damage by setting data aside, and a failed attempt would leave the folders changed |
| | on copies | chosen. Tables are hard links, so copying 2 GB stores and 120 MB logs took 0.3 s |
| How are copies kept from real nodes? | private addresses for clients | not enough. A real node that someone starts on another host would vote with the copies, and the real disks would then be old ones |
| | another cluster id | chosen. Certificates do not name the id, so they still work |
| How does it authenticate? | the root token | it may be revoked, and does not belong on the hosts |
| | no TLS for the copies | loans would cross the network in the clear |
| | a root token of its own | chosen. A node believes the `root.hash` that it is given |
| When are the logs finished? | after one ordered read | that covers one lane. Another lane can still have a batch that no epoch has cut |
| | after a read through every sequencer | chosen. It also needs no call from one host to another's nodes |
| How is the new history founded? | by `lockstep init` | one more step, and the hash key would depend on tickets that are drawn after the stores are built |
| | the hosts write the charter | chosen. Each attempt draws a new secret and new tickets, so a folder that is converted late belongs to no founding |
| How do hosts agree? | a shared board that survives restarts | every note on it would have to be void once anyone had run the old program again |
| | connections to one chair, and everyone begins again if one breaks | chosen. An interrupted conversion is repeated from its start |

The last step is a two-phase commit without a coordinator's log. A host that dies in the milliseconds between saying that it is ready and hearing that all are cannot know the decision. It keeps both
versions, and the operator tells it with `--finish`. A log at the chair would close that gap only if the chair went on running until every host had answered.

**Ids.** Replicas drop expired records at different times, so filtering by each store's own clock would give siblings different hashes. All three filter by the ages in the newest of their checkpoints.
The plan was to drop the ids of formats 9, 6 and 5. But their fingerprints and outcomes turned out to have format 13's encoding, so they are carried for two lines of code.

**Genesis.** A late start looks to the logs like a truncation point, so no new path was needed for an empty replica: its slices are gone, and it fetches a sibling's state. Of the uses of `Epoch(0)`,
most mean "has nothing" and stay. Those that meant "the start" now read the genesis.

## Measured

One partition, three replicas converted side by side on four cores of a shared machine whose load average was 170 to 190. The old cluster was killed right after a bulk load.

| Rows | Store | Old program | Converting and verifying | CPU for each replica | Peak memory, all three |
|---|---|---|---|---|---|
| 1.95M of 1,000 bytes | 2.0 GB | 136 s | 34 s | 27 s | 467 MB |
| 2.4M of 100 bytes | 0.35 GB | 22 s | 9 s | 7 s | 549 MB |

So converting 10 GB should take about 170 s with rows of 1 KB, and 250 s with rows of 100 bytes. That is extrapolated. Memory does not grow with the rows, and the smallest budget of one replica is 512 MB.
Half of the CPU time is BLAKE3: each row is hashed for the old state hash, for the new one and for its witness, and the last two again to verify. One thread for each store was enough, so reading has none of its own.

The old program's time was not replay. In both runs one replica had fallen too far behind during the load, and fetched a sibling's state: 107 s of the 136. Building that replica from a sibling's store
would save this, but only where both are on one host.

**At full size,** a cluster of `a27f4ec4` had 200,000 players with 200 items of 250 bytes: 40.2 million rows, and 12 GB for each replica. It was stopped under 2,000 trades/s, with 1.1 GB in each log.
The migration took **190 s** on four cores of a machine whose load average was near 140: 43 s for the old program, and 146 s to convert and verify three stores side by side. Each took 116 s of CPU.
The command used 236 MB, and the largest old node 1.5 GB. For lack of room, the three old replicas shared one copy of their tables on the disk, and the new stores were written to memory.

## What went wrong

- **An old node outlived a killed migration.** `--die-with-parent` takes effect only once the node has parsed its flags. The test that kills at each step found the orphan. The signal is now set between fork and exec.
- **With one sequencer's folder lost, the others waited for `lockstep recover`.** The copies had no notes in shared memory, and so looked as if their machines had rebooted. The notes are now copied too.
  The first attempt matched a note by the node's present address, but a note has the address from the cluster file, even after a replacement.
- **Format 9 failed its own check.** It weighs a stored build as a row, and format 13 by a digest. The golden folder showed it.
- **`data` can be a link or a mount point,** across which nothing can be linked or renamed. The stores are then exchanged inside it.

## Format 14

Format 14 was never a release, but whoever had migrated to it would have been stranded. So it has a reader too, which adds packs, receipts and dated records to that of format 13.
Reading it through the old program's snapshots would need no frozen reader, but a golden folder could then not be tested without that program.

Its checkpoints do not hold the last time that procedures saw. So the time after a migration is the machines' own, which is earlier only if most of their clocks were set back meanwhile.
