# R65. The feed gives a wrong time while the clocks disagree, and does not say so

**Open. Its fix needs the next format.** Found by the black-box checker, whose check `time` was then eased.

**How it shows.** `time_stays_ahead.py` with `CASE=feed`: 10 s after the sequencers' clocks were set back, a write has a `time_ms` that is 10 s late. A procedure that read `now()` would have been refused.

**Cause.** An epoch says whether its clocks disagree, but the change log stores only its time.

**Tried on paper, within format 19.**

| Design | Why not |
|---|---|
| The sequencer that serves the feed looks the epoch up | It keeps epochs for seconds, and the feed lasts a day |
| Store a time of 0 | `restore --at TIME` and the trimming of the logs go by that time, and siblings on 0.3.0 would store other entries for the same epoch |

**The fix** is a flag beside the time in each entry of the change log, and a null `time_ms` where it is set.
