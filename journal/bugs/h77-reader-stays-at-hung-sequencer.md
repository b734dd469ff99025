# H77. A feed reader with short timeouts stayed at a hung sequencer

**Found by** an independent test of the clients, by a model. Go readers that gave each `Next` 5 s got no page for as long as their sequencer was paused.

**Cause.** Go and Rust changed sequencers only after their own timeout of 8 s, which a caller's cancellation came before.

**Fix.** Both keep a sequencer only once it has given a page. Python and TypeScript begin a new generator after a cancellation, and choose afresh.

**Test.** `go_feed_stays_at_hung_sequencer.py`, which shows without the fix.
