# H31. A backup behind a slow link never caught up, and a restore gave up after a second

**Found by** two independent tests of backups, by models.

**How it showed.** A link of 1 MB/s carried over 150 MB for a backlog of 20 MB, and no segment arrived. One unanswered request, or a second of 503s, threw a restore away. At 400 kB/s none could succeed.

**Causes, and fixes.**

- Every request ended after 30 s, however well it moved. An answer now ends only after 30 s of silence. The library does not show how far a request has been sent, and its read timeout counts that time too.
  So a request gets time for its size, and four times as much after each timeout.
- Siblings took over after 2 s, and then all three kept the turn, since each round found its own progress. A replica that was overtaken while it sent a segment now gives way.
  Until the upload has caught up, it waits twice as long as that segment took before it tries again, and each handover doubles the time that a slow uploader gets.
- `restore` and `--check` had only the library's five retries. They repeat a read for ten minutes, unless the server has refused it.

**Not chosen:** segments that shrink until one takes a second. A link with long round trips would shrink them to nothing.

**Elsewhere.** A snapshot closed after 30 s without a read, so a base needed 280 kB/s. The upload renews it while pages are on their way. That was found by reading, and has no test.

**Cost.** One more read for each segment that is full, or takes over half a second. Each sibling still sends one segment in vain: the script's 20 MB took 54 MB and 56 s.
If the uploader dies while the backup is behind a slow link, the takeover waits for up to two segments' time. A restore from an address where nothing listens fails after 30 s.

**Tests.** `slow_link_never_catches_up.py` and `restore_has_no_patience.py`, in every `CASE`. `bad_targets::a_restore_waits_out_errors_but_not_a_refusal`, and the tests of upload/turn.rs.

## Three bases at once

A base's pages slowed its taker's changes, so a sibling took the turn, found no base, and began its own. Three bases then shared the link, and `--to` waited for the first of them.

The taker now stores a notice every second, and a sibling begins no base while that is fresh: for 10 s, and three of its own slowest rounds (`upload/basing.rs`).
Ending a base with its taker's turn was rejected, since behind a slow link no turn lasts long enough.

**Cost.** One write a second during a base. If the taker dies, the next base begins about 10 s later.

**Test.** `slow_bucket_gets_three_bases.py`.
