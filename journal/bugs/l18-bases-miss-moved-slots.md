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

## What remains

A late write of an old progress hides the idle epochs since the last promise, until the next upload: `late_progress_hides_epochs.py`.
With a change log of a few KB, the simulator's backup may never catch up, as seed 701750 showed. That is among T1's stalls.

**The script once said *OPEN* on the fixed build,** on a busy machine, with no backup in the status. It needs its resize to end within 10 s: after that, `--to` gives up on a target that refuses pages, exits 1 and
switches the backup off, which the script does not notice. Five runs with a delayed resize all ended so. The script therefore depends on speed, and runs only in `make bugs`.
