# Snapshots without a pause, and bases in parts

**The problem.** A snapshot was a checkpoint with no epoch part done, so the replica admitted nothing until its queue was empty, for 100 ms at most, and only beside a serving sibling.
Under an overload neither condition held ([H81](bugs/h81-backlog-gives-no-snapshot.md)). And a base kept its one snapshot for as long as it took, even if writers needed the room ([H47](bugs/h47-snapshot-takes-the-room.md)).

## The snapshot

| Option | Verdict |
|---|---|
| Pause for as long as tasks finish | Not built. A lone replica would stop checkout whenever a lender is late |
| Name an epoch, keep the old values of later writes, and take a checkpoint once it is complete | Not built. Later epochs also purge moved slots, evict records, expire receipts and drop builds, and each would need an undo. What is kept grows with the wait |
| **Take the checkpoint first, and note what its unfinished tasks write** | Chosen. Later epochs do not matter at all, the head is the checkpoint's own, and the notes are bounded by the queue |

Three things cannot be noted as rows and records, so a snapshot waits for a moment without them: a change to the catalog that is admitted but has not run, the adoption of slots, and a quiet spell.
A later deposit may not join a sum of the snapshot's epochs. Each head is checked against the rows hash that the replica had for its epoch.

The rewrite also removed a flaw that was only read, never seen: a page that held nothing but another partition's rows came out empty, which an export takes for the end of the rows.

**Wrong guess: that this would close H81.** `backlog_gives_no_export.py` still showed it. The snapshot now waited only for checkpoints, but with three executors on one core, a checkpoint at niceness 10 took 12 to 25 s.
The export then spent 25 s more on its spare. So after a checkpoint of over 3 s, a snapshot's own runs at the executor's priority. And the export asks two replicas at once, and waits 4 s for the slower.
Always giving it that priority was not tried: it would take half of the core from a drop's host.

The script was then clear in two runs of two, with a wait of 5 to 10 s. Before those two changes it was 25 to 40 s, as with the pause. They were not measured apart.

## The base

| Option | Verdict |
|---|---|
| Sixteen bases, each of a sixteenth of the slots | Not built. Every audit would open 3,200 manifests for 200 partitions, and every promise would list them, though few disks are tight |
| Let go of the tables that have been read | Not built. It frees the least at the start, and a load that overwrites the store soon needs the room then |
| **One base, which changes its snapshot when writes need the room** | Chosen. An ordinary base is stored as before |

Such a base is named by its first epoch, since it needs the changes from there, and serves only from its last. Rows change snapshots between slots, and receipts anywhere, since a restore keeps each id's last.

In `base_never_ends_on_tight_disks.py` with `CASE=parts`, 80 MB on 184 MiB are overwritten every 20 s. No write was refused, and the base passed its check after 79 s. The program before had no base after 100 s, and refused a write. Each ran once.

**Wrong guess: that parts would clear `CASE=fuller`.** There the target takes 0.9 MB/s and the changes are 8. A base in parts is useless without the changes between them, whatever the design.
It could have been logged as stored, which is all that the script looks for. Instead a base keeps its one snapshot while the upload loses changes, as before, and H47 stays open for that.

## Tests

The simulator's readers compare every snapshot with the serial run. Its disks keep no tables, so it tells uploads at random that writes need their room.
Seeds 313000000 to 313000299 passed, with 6,234 snapshots checked, 881 that had late writes, 140 given up, and 261 restores from parts. So did the 115 seeds with a backup from 313001000 to 313001499, on the final code. No independent test has tried either mechanism.
