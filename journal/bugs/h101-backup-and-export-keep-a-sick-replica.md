# H101. One sick replica stopped a backup's bases, or left an export without a spare

**Found by** an independent test of backups, by a model.

## The turn

**How it showed.** The disk of the replica with the turn hung. `backup --to` still waited after 170 s, beside two sound siblings.

**Cause.** The turn followed only the changes, which need no sync. Only its holder takes a base, which needs a checkpoint.

**Fix.** A holder whose replica has given no snapshot for 20 s stands still for 6 s, so a sibling of any release takes over. It then tries last, until it has taken a base. All three may be refused alike, so each holds on twice as long the next time, and the failure is still reported.

A first version counted only refusals, and took 80 s: a hung disk refuses nothing, and the query times out after a minute.

**Cost.** The backup is 2 to 6 s behind at each such handover.

## The export

**How it showed.** One replica was slow as an export began, and another died later. The export failed after 836 of 3,000 rows.

**Cause.** The second and third replica were asked one after the other, within 4 s in all.

**Fix.** Each is asked by itself, the third after a second, and the first two snapshots count. Asking all three at once would cost every export a third checkpoint. An export that fails for want of a spare says so.

**Tests.** `stalled_disk_keeps_turn.py` and `export_has_no_spare.py`.
