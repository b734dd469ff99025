# T1. One write could cancel a move, with a tiny share for notes

**Found by** the simulator, in seed 91000346 of `bbf2722a`. One slot's move was cancelled as too busy about thirty times, until the check gave up. No answer was wrong.

**Likely cause.** That seed's notes may take 64 KiB, and overwriting a row of 40 KB notes twice its size. Only an epoch of 256 KiB counts as a [burst](h54-large-writes-cancel-move.md), which has room of its own.
A real node's notes may take at least 2 MB, so it cannot meet this gap.

**Tried, and undone.** An eighth of the share counted as a burst too. The story below then passed, but the seed passed [the sent log's bound](t1-sent-log-bound.md) instead, and so did seed 250.
A page holds all that was written since the last, so pages would first have to be split.

**Fix.** That try was made again, once [the sent log's bound](t1-last-kinds.md) counted such pages.

**Test.** `a_slot_moves_though_one_write…`, in `crates/sim/tests/stories/moves.rs`.
