# H29. One legal transaction stopped every reader of the feed

Found by an independent test of a user's work, by a model. With `memory_mb = 1024`, a call that overwrote 31 values of 256 KiB gave 503 for good.

## Cause

Its entry has each value three times, which is more than a token's share of a small replica can ever hold.

## Fix

A page that finds no room in its token's share goes on an overdraft (`frontend/shares/page_room.rs`). A token has one, and a node two.
Charging the excess to the pool was not taken: at the smallest budget it would leave other tokens no room, and close their connections.

## Elsewhere

`ReadChanges`, and so exports and a shrink's copy, `GetRecord`, and the JSON of `/v1/changes` on a small sequencer had the same limit, and use the same overdraft.

## Tests

`feed_stuck_at_large_entry.py`, and `the_largest_transaction_can_be_read_in_every_way_at_the_smallest_memory`.

## Cost

Outside its shares, a replica may hold two pages of about 25 MB, and three times that while it encodes them. On a sequencer, their JSON can be six times their size, if all of it is control characters. Two tokens that never read their pages can keep a third from the largest entries.
