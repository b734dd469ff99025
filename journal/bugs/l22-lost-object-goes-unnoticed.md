# L22. The backup vouched for objects that it had lost

Found by an independent test of backups, by a model. With one manifest gone, `--check` passed and the restore exited 0 with 1 of 52 rows. With a page gone, `--to` and status said that all could be restored.

## The cause

Readers knew only listings, so a lost manifest looked like one that was never written. Nothing listed pages.

## The fix

A promise names the manifests, shapes and gaps, and the inventory asks for each. A base counts only if all its pages are listed. After a loss the audit fails the status and asks for new bases, `--check` fails, and a restore that would end earlier needs `--at`.
A backup of 0.2.0 has no promises, so there `--at` is needed whenever the last gap has no bases after it.

## Where else

Pruning could delete the last sound base in favour of a damaged one, so it reads the pages back first. A progress that is lost or damaged is written again.

## Tests

`lost_manifest_goes_unnoticed.py`, `backup_vouches_for_lost_page.py`, `a_damaged_base_never_replaces_a_sound_one`, and `a_backup_makes_up_for_any_object_that_it_has_lost` in the simulator.

## Cost

See [the redesign](../backup-promises.md#what-it-costs).

## Damage

Only `--check` read the contents of pages and segments. One function reads a plan back, for `--to`, for pruning, and for a *scrub* that partition 0 repeats. Whoever finds damage stores a *suspicion*, and every inventory
reads a suspect before it relies on it. From there on it is a lost object. Deleting the damaged object would have been simpler, but one bad read would then destroy a sound one.

No design can know of damage before it reads the object, so status is as fresh as the last pass: seconds for a small backup, and up to a day for a large one.

`backup_vouches_for_lost_page.py` with `CASE=damaged` shows it, and so does `a_backup_finds_damage_by_itself_and_makes_up_for_it` in the simulator.

Each `--to` reads as much as a restore would. The scrub averages at most one read and 256 KB a second, or one reading of all a day if that is more. Pruning reads the segments between its bases too.

## An object that cannot be read

An independent test of these fixes, by a model, let a bucket answer 500 for one page. `--to` never ended, status was healthy, and `--stop` exited 0. The command took each new try for progress and forgot the last error,
and the scrub's failure did not reach the siblings, so status took it for one replica's trouble.

An error stands until another object has been read, in the command and in the scrub, and the progress carries the scrub's failure. `unreadable_page_hangs_backup.py` shows it. A passing error of the scrub makes status fail until the next try, ten seconds later.

Such an object causes no early base. A suspicion would not do, since every inventory would then fail to read the suspect. So the backup reports the failure until the object can be read, or the next base is due.
