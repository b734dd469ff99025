# V23. A burst of `GetRecord` took replicas past their memory

Found by an independent test of access control, by a model. 1,000 calls for one entry of 14 MB took all three replicas past 4 GiB.

## Cause

A call reserved the entry's compressed size, and then held the opened block and a copy while it waited for a snapshot. Pages also lay unreserved between the core and their calls.

## Fix

A page has a `PageRoom` (`frontend/shares/page_room.rs`) from the moment that the core gives it until its last byte is sent. It grows by a block's opened size and one copy before the block is opened. `GetRecord` takes no snapshot. The same burst reaches under 200 MiB.

## Elsewhere

`ReadPartition`, `ReadChanges`, `ReadSnapshot` and the copies of retired logs held pages unreserved too, and use the same room.
A sequencer reserves 6 MiB for a page, and the rest only once a larger one has arrived. Replicas' shares bound what is on its way. After a shrink, one page opens at least one block of each retired log, whatever their sizes.

## Tests

`explain_memory.py`, and the test in `page_room.rs`.

## Cost

With little memory, a page of the feed may end sooner.
