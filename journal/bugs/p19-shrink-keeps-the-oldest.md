# P19. A shrink kept the feed's oldest entries, or none

Found by an independent test of the feed, by a model. A reader that was 20 transactions behind got `changes_gone`.

## Cause

Each stretch of a retired log was copied forwards, and the copy stopped at its limit or at a gap. And `resize` copied nothing if only a backup kept recording on.

## Fix

The copy goes on to the end of its stretch, and trims its oldest segments. What is trimmed or lost raises a floor, below which nothing is copied. Stretches go halfway to the floor, and so find the end of a gap by bisection. `resize` asks `Config::records`.

## Elsewhere

No other reader of `Config::recording` wants `records`.

## Tests

`shrink_copies_oldest.py`, `shrink_under_backup_drops_feed.py`, and `a_copy_gets_all_that_follows_a_gap_in_few_tries`.

## Cost

Up to one stretch is copied and then trimmed. A shrink under a backup waits for the copy.
