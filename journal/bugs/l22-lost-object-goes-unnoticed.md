# L22. The backup vouched for objects that it had lost

Found by an independent test of backups, by a model. With one manifest gone, `--check` passed and the restore exited 0 with 1 of 52 rows. With a page gone, `--to` and status said that all could be restored.

## The cause

Readers knew only listings, so a lost manifest looked like one that was never written. Nothing listed pages.

## The fix

A promise names the manifests, shapes and gaps, and the inventory asks for each. A base counts only if all its pages are listed. After a loss the audit fails the status and asks for new bases, `--check` fails, and a restore that would end earlier needs `--at`.
A backup of 0.2.0 has no promises, so there `--at` is needed whenever the last gap has no bases after it.

## Where else

Pruning could delete the last sound base in favour of a damaged one, so it reads the pages back first. A progress that is lost or damaged is written again. Damage inside a page or a segment of the newest bases still shows only to `--check`.

## Tests

`lost_manifest_goes_unnoticed.py`, `backup_vouches_for_lost_page.py`, `a_damaged_base_never_replaces_a_sound_one`, and `a_backup_makes_up_for_any_object_that_it_has_lost` in the simulator.

## Cost

See [the redesign](../backup-promises.md#what-it-costs).

## What remains

Only `--check` notices damaged contents of the newest pages and segments: `backup_vouches_for_lost_page.py` with `CASE=damaged`.
