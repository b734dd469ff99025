# P23. A copy from an export and the feed kept fired timers' rows

Found by an independent test of the feed, by a model. A copy that followed the feed's guide had 102 such rows.

## Cause

An export has the timers' rows, so that an import can run them. The feed leaves them out. The guide joined the two without saying so.

## Fix

The guide's steps leave out the export's rows under `{lockstep/timers/`. The programs are unchanged.
An export without timers would lose them in an import. A feed with them would give its readers rows and transactions that 0.2.0 promised to leave out.
0.2.0 promises three things that cannot all hold: an export has the timers' rows, the feed never shows them, and the export plus the feed equals the rows. A timer that fires after the export breaks one.
Whatever the design: the first export must have the timer's row, a later one must not, and the feed between them must not mention it. So the first export with the feed applied differs from the later one.
Of the three, amending the last breaks no program.

## Elsewhere

Backups and exports apply the raw change logs, which have the timers' rows.

## Tests

`a_copy_that_follows_the_guide_equals_the_rows_after_a_timer_has_fired` follows the steps. It passes on 0.2.0 too, since only they changed.

## Cost

Whoever makes such a copy must leave out one prefix.

`feed_copy_keeps_fired_timers.py` is the expected failure.

## Closed in format 19

Timers are now lines of their own kind, and no longer rows: see [what an export holds](../export-lines.md). The script is clear once it skips the lines with an empty key.
The proof above still holds for a reader that takes every line for a row. Such a copy has one stray entry, under the empty key, which no cluster can have.
