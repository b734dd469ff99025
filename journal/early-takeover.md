# Early takeover

**The problem.** The loss of any one process should leave every second's p99 within 40 ms. The election timeout alone was 40 ms.

## What shows

In the simulator, on 12 partitions and 4 lanes, with 3,000 trades and 1,000 claims a second (`sim/tests/failover.rs`). Each victim was paused for 2 s, and in another run killed and restarted.
The client is a model that leaves a silent sequencer after 20 ms, in both columns. The figures are the worst second's p99 of trades or claims, in ms. With no fault that is 10 to 14.

| Victim | Before | After |
|---|---|---|
| the epoch leader | 40 | 26 |
| the leader of the drop's lane: paused; killed | 27; 12 | 26; 14 |
| another lane's leader, or a follower | 14 | 14 |
| a replica, also of the drop | 13 | 15 |

**A wrong guess.** We expected to have to make the takeover cheaper, and to shorten the timers of pipelines, subscriptions and loans. Only the wait before the takeover showed. The other pipelines hide those timers.

## The choice

| Option | Verdict |
|---|---|
| halve `election_timeout` | not tried. It doubles the heartbeats, and halves a leader's patience with its followers and the limits of the backoff, on busy machines too |
| **halve only a follower's wait, and only in a calm group** | no new message. Calm means no election in the last 3 s, and no silence over 8 ms, remembered for 200 times its length |

A leader that is 25 ms late every 400 ms is deposed once at most in 8 s. A second failure within 3 s of an election waits the whole timeout.

The Rust client now takes a sequencer for quiet after 20 ms, in place of 30, or after twice its usual wait if that is longer. That change was not measured by itself.

## What is not known

The simulator's load is a twentieth of the target's, so its logs are short and a restarted node has little to fetch. It cannot show what catching up costs the others at 84,000 requests a second.
`tests/speed/run.py --loads fail-epoch-leader`, and the other `fail-` loads, measure that on an idle machine of 32 cores. They have not been run.
