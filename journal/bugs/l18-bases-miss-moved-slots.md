# L18. A backup was healthy while nothing in it could be restored

Found by an independent test of backups, by a model. The first bases were taken during a resize. Status said half a second behind, and the restore found no complete set of bases. After a gap it exited 0 with 1 of 51 rows.

## The cause

A slot that moves after its new owner's base and before its old owner's is in neither. Each uploader asked only whether its partition had a base, but a restore needs one for each slot.

## The fix

The uploaders' own rule is deleted. Partition 0 [audits](../backup-promises.md) the target by the rule of a restore, and its promise names the partitions whose slots have no base. Until they have taken one, the lag counts from the last epoch that restores.

## Where else

The simulator's ledger showed that the lag was too small by a few epochs in most seeds: it came from the time at which a block was written, and not from that of its epochs. A progress has a lower bound of its own for that.
A partition that is down gave no lag at all, so partition 0 reports for it after the next audit.

## Tests

`bases_miss_moved_slots.py`, and `a_slot_that_moves_past_both_its_owners_bases_gets_another` in the simulator.

## Cost

See [the redesign](../backup-promises.md#what-it-costs).

## A late progress

Only a partition's progress told of its last stretch without entries, and a late write could set that back. A restore then ended early, and lacked the other partitions' changes in that stretch.

Each progress is first stored under a name of its own, in `reached/`, and the one before is deleted. The inventory takes the furthest, and so does a replica that takes the turn.
An empty segment for each idle second was rejected: it would have to be deleted under a reader, or an idle backup would grow. Claiming only what a promise holds would have made the lag ten seconds to ten minutes.

`late_progress_hides_epochs.py` shows it, and the simulator's ledger has lost its excuse for it. It costs one more write and one deletion a second for each partition.

## `--to` gave up too soon

`bases_miss_moved_slots.py` failed whenever its resize took over 10 s. One partition's pages were refused meanwhile, so `--to` called the target unusable and switched the whole backup off.
A partition whose changes have arrived gets two minutes, counted from the last move of a slot, unless the target is full. `CASE=slow` shows it.
