# H103 in five clients. A large watch never began

**Found by** an independent test of public reports, by a model. In Java a copy of 3 MB never came, and burnt a core. On a link that needed over 2 s for a copy, no client's came.

**Cause.** Silence was counted in whole messages or lines. The JDK's reader of lines also takes quadratic time.

**Fix.** Any byte is a sign of life. Java and C# split lines themselves. In Go, Python and TypeScript the watches' call has a connection of its own, whose bytes are heard, and on which no poll waits behind a copy.
One unread fresh copy no longer counts against a watch's 256 KiB, or the change behind it would have cost another copy.

grpcio shows no bytes before a message is whole, so Python's channel dials a tap on the loopback. Sending a copy in pieces would not have helped against nodes of 0.3.0. Doubling the patience after each silence would have sent a copy up to twice, and been slow to notice a frozen node.

**Beside it.** A legal update of 7.5 MB of zeros was `invalid` from Java and C#, since JSON escapes each in six bytes. Whatever would need an escape now goes as base64, and a large copy is given time to cross a slow link.

**Tests.** `test_the_largest_update_commits_and_is_watched_over_a_slow_link` in `tests/end-to-end/test_doors.py`, with 8 MB at 16 Mbit/s, and the original scripts.

**Cost.** One more connection for a client that watches. Python copies its watches' bytes once more.

## The replica had the same mistake

`large_watch_never_settles.py` showed again in the first full run, on a busy machine: 6 copies and no change. The hub no longer counted a copy as unread, but the replica did, so a change that came while 6 MB were still on their way to the proxy cost another copy.
It now counts only what follows the last copy. Copies still wait for room, so the bound on its memory grows by one copy at most. The story `a_large_copy_that_is_still_on_its_way_…` shows it without a race.
