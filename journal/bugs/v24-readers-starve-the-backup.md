# V24. A `feed` or `explain` token stopped the backup, exports and others' feeds

Found by an independent test of access control, by a model. 600 open calls on each replica left the backup with none of 109 writes. Five cancelled calls of `GetRecord` a second kept a backup from starting.

## Cause

A replica had 256 places for waiting reads and eight leases, for all tokens and the uploader together. `GetRecord` opened a snapshot to fetch the code, and a cancelled call never closed it.

## Fix

Each query names its `Asker`. Tokens share the places for waiting reads, running reads, queued pages and leases by the formula that shares memory. The uploader has places of its own. An asker with no page being read goes first.
`GetRecord` takes the code from the catalog's memory or from the store, so it pauses no replica.

## Elsewhere

The queue of commands was already shared by token. Siblings that fill gaps have a job each. Four tokens with the role `backup` can together hold all tokens' leases, but none of the uploader's.

## Tests

`feed_stops_backup.py`, `explain_blocks_snapshots.py`, and `greedy_tokens_leave_places_for_another_and_take_none_of_the_uploaders`.

## Cost

A token that is alone gets what it did. A replica has two more threads for reads, and tokens may hold 13 leases in place of eight.
