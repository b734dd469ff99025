# V11. Single bytes between other HTTP/2 frames took a node past its budget

The fix, its tests and its cost are superseded by [serving HTTP/2](../http2.md).

**How it showed.** A read-only token opened 24 pipelines, left their answers unread, and sent one byte after each 8 KB of a frame that means nothing. A sequencer with 512 MiB took 715 (`tests/bugs/crafted_frames.py`).

**Cause.** A stream reserves its receive window. But the HTTP/2 library keeps each unread frame as a slice of its read buffer, so each byte kept a buffer alive. Filtering frames would not help,
since another stream's data serves as well.

**Fix.** Those buffers hold only what the connection has read. Once that is over a window more than a stream has taken, the stream's frames are copied into memory that is reserved (`frontend/net/inlet.rs`).
If the token has no room, the stream ends after what it has read.

**Tests.** `an_unread_stream_keeps_few_buffers_alive_and_loses_no_byte` and `a_pipeline_that_is_not_read_pays_for_frames_that_come_among_others`.

**Cost.** A lock for each frame of a stream. A pipeline that is not read, on a connection that is busy with other calls, is buffered up to its token's quota and then ended, where it used to be held back by its window.

## The script's own fault

`make test` failed once on `fcd08019`, because the node closed a connection of `crafted_frames.py` during its first write. Eight runs by itself were clear.

The script opened its 24 connections first, and then used them in turn. A connection shows its token with its first call, and a node closes one that has shown none for 10 s, as docs/security.md says.
On an idle machine the last turn came in time. On one core beside six busy loops, and again beside four, the script failed as it had in `make test`. With four, it failed on the connection that had waited from about 1 s to 11.0 s.
The first guess was h2's budget for small frames, but that cannot strike before a connection's first small frame.

The node is right. Each connection is now opened when its turn comes, and all 24 stay open with the same frames as before. Beside six busy loops the script is clear, in 37 s.
