# R18. A page of the feed lacked transactions when recording went on again

Found by an independent test of the feed, by a model. A page came with 200, and 24 of its 40 transactions.

## Cause

A replica reads its blocks first and its standing second. Partition 0 thus gave old blocks with an epoch from after the switch. The sequencer took that to mean that recording had been on throughout, and so took the other partitions' new logs for those of partitions that had joined later.

## Fix

Partition 0 refuses a page that begins before the recording of its standing (`frontend/feed/partition.rs`).

## Elsewhere

Exports and backups read each partition's log by itself, and fail if any was not recorded. `GetRecord` shares the fixed code. A reader's own request could switch recording on again under it, which P12's fix ends.

## Tests

`recording_resumes_under_a_page.py`.

## Cost

None.
