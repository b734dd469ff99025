# Early takeover

**What makes a group calm [changed later](starved-leaders.md).**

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

## With real processes

On 12 partitions and 4 lanes, with 600,000 players, 24,000 trades and 60,000 claims a second, and folders in memory. The machine was shared with builds. The later runs had real-time priority, so the columns are not alike.
Each victim was away for 2 s. The figures are the worst second's p99 of claims, in ms, against 11 with no fault. Trades did better, and nothing failed.

| Victim | Before: paused; killed | After: paused; killed |
|---|---|---|
| the epoch leader | 23; 19 | 32, 23; 18, 16 |
| a lane's leader | 50; 52 | 14, 11; 11 |
| a follower | | 11; **52**, 11, 11, 11 |
| the drop's replica | not run; 61 | 18; 15, 12 |
| another replica | | 10; 10 |
| a whole zone | | not run; 22, and 58 as its 16 processes started |

The follower's 52 came a second after its restart, with no election, and with the generator late too. Four more restarts of that node did not repeat it, and we do not know its cause.
In a second run of the old program, on a busier machine, seconds without any fault reached 104 ms, and 109 claims were refused.

Besides [the cheaper replay](replay.md), three things changed. None was measured by itself.

- The Rust client leaves a sequencer once others have gone on answering for twice its longest recent silence, and at least 10 ms. A stall of the whole order does not count.
- It sends nothing to a former leader that wakes.
- A lane's new leader outranks a silent predecessor at once. Pipelines and gates used to follow it up to 300 ms later.

## What is not known

The `fail-` loads of `tests/speed/run.py` have not been run on an idle machine with a real disk. A disk's hiccups may keep a group from being calm, and the takeover then waits the whole 40 ms.
