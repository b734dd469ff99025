# Catching up: one retry schedule for five protocols

**The problem.** A node that lacks data asks for it. That was written five times, for parts, epochs,
slices, row sets and state, with ten timer constants and two backoff formulas that differed by accident.

**The options.** One generic protocol, with shared messages and a byte window, does not fit: the five
share no message, and only slices have a window, which the sender keeps. The others keep one request
outstanding for each missing thing. What they share is the schedule, so `Pull` (`model/src/pull.rs`) is
only that: a grace period, a timeout with backoff, and an attempt number that selects the source.
The timers are in `tuning/pull.rs`, and by default have the values that they had.

## What still differs, and why

| | Whom it asks | Backoff | After a partial reply |
|---|---|---|---|
| parts | the lane's members, then the deputy's | yes | the same source, at once |
| row sets | the sender's replicas, over each path | yes | the next fragment is asked for by the reply's own path, and gets the longest timeout |
| epochs | the peer that revealed the gap, the only one known to have the records. With no timer of its own: the next announcement prompts the retry | no | the same source, at once |
| slices | the next dispatcher, and always the home one too | no: the timer detects a failure, and must stay prompt | nothing: slices are pushed. A gap prompts a rewind, under a plain rate limit |
| state | both siblings, then only the donor, which alone has that checkpoint | no: it gives up on the donor instead | the next range, paced to spare the donor |

## Measured

One behaviour changed: the third request of a round for parts now has that round's timeout, as for row
sets, and not the next round's. With that undone and the timers fixed at their defaults, seeds 0..400
gave the same digest as before. Over seeds 0..3000, all of which pass in each column:

| | Before | `Pull`, default timers | `Pull`, timers drawn by the seed |
|---|---|---|---|
| requests for parts | 374,738 | 372,838 | 368,955 |
| requests for epochs | 117,708 | 116,924 | 117,189 |
| row sets asked for | 2,706,774 | 2,747,362 | 2,630,082 |
| changes of dispatcher | 169,252 | 170,645 | 239,305 |
| transfers abandoned | 104 | 103 | 113 |
| simulated seconds, with recovery | 18,091 | 18,151 | 18,068 |

Of the 36 stories, 32 wait exactly as long as before, three wait about 5% less, and one waits 10 ms more in 4.6 s.

**Wrong guesses.** The extra changes of dispatcher looked like false alarms, from a heartbeat that did not
shrink with the timeout. Shrinking it too left 230,440. A third of the seeds halve the timeout, and
so rotate twice as fast through an outage, which predicts about 227,000.

The merge was also expected to shorten the code. The five files lost only nine lines, and `Pull` and its
timers added about 160, with comments and without tests. The gain is one explanation, one tested backoff,
and timers that seeds vary.
