# V11. Single bytes between other HTTP/2 frames took a node past its budget

The fix, its tests and its cost are superseded by [serving HTTP/2](../http2.md).

**How it showed.** A read-only token opened 24 pipelines, left their answers unread, and sent one byte after each 8 KB of a frame that means nothing. A sequencer with 512 MiB took 715 (`tests/bugs/crafted_frames.py`).

**Cause.** A stream reserves its receive window. But the HTTP/2 library keeps each unread frame as a slice of its read buffer, so each byte kept a buffer alive. Filtering frames would not help,
since another stream's data serves as well.

**Fix.** Those buffers hold only what the connection has read. Once that is over a window more than a stream has taken, the stream's frames are copied into memory that is reserved (`frontend/inlet.rs`).
If the token has no room, the stream ends after what it has read.

**Tests.** `an_unread_stream_keeps_few_buffers_alive_and_loses_no_byte` and `a_pipeline_that_is_not_read_pays_for_frames_that_come_among_others`.

**Cost.** A lock for each frame of a stream. A pipeline that is not read, on a connection that is busy with other calls, is buffered up to its token's quota and then ended, where it used to be held back by its window.
