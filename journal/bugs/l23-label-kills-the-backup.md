# L23. A whole backup was unusable without its label

Found by an independent test of backups, by a model. A bucket's expiry rule deleted `label`, or another cluster's slow write replaced it.

## The cause

The label was written once, with no condition, and was the only word on whose backup it is.

## The fix

Every object names its founding, so the label counts only until partition 0 has uploaded. It is created only if absent, and the audit writes it again if it is lost.
The audit does that only in a target that can be restored, so a bare mount point stays an error.

## Where else

The simulator lost the label together with `progress/0`. Any promise or progress then names the owner. A retired partition's progress may expire too, and each promise has a copy.

## Tests

`expiry_rule_kills_backup.py` and `late_label_takes_the_target.py`.

## Cost

A new target takes one more write and one more listing.

## Without conditional writes

On a server that ignores `If-None-Match`, both clusters could still take a new target. Each command first stores a proposed label under a name of its own, and then lists the others. Whichever lists later sees
the other, so one wins at most. Both may lose, and are then told to choose another target. The winner's proposal stays: deleting it made `--to` depend on a server's answer to a deletion.

A stray `label` or `progress/0` of another founding is outvoted by the promises, and written again. A replica checks the owner whenever it takes the turn.

`late_label_takes_the_target.py` shows it with `CASE=unconditional`.
