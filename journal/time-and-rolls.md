# Time and random numbers in procedures

**Problem.** Procedures had neither, so callers passed both as arguments. In a trial of a real game, a caller with a fast clock collected a daily reward twice, and callers chose their own loot.

## Time

The other options were argued, and not built.

| Option | Why not |
|---|---|
| Log time | It stands still in outages, so a day is not a day |
| The epoch leader's clock | Time may never go back, so one leader that is a year ahead spoils a year |
| The leader's clock, with a limit on each step | A wrong clock still drags it, and it is slow to catch up after an outage |
| The gateway's clock, in each request | The caller picks the gateway, and times would not follow the order |
| **The latest time that a majority of the epoch log's members has reached** | |

Readings ride on the status broadcasts, so there is no new message. A record grows by 6 bytes. The leader adds each reading's age by its own monotonic clock, but at most 200 ms, since that clock
can jump too.

**A silent member votes for the log's own pace.** By a plain majority, with one machine of three down, the time would be the lower of two clocks. A slow one would then stop it. Counting the silent member as
"the last time plus the log time since" outvotes a wrong clock in either direction.

**Wrong guess.** That a reading could count as it was until it expired after a second. When a zone died beside a slow clock, its readings stopped ageing at 200 ms, and the log lost 800 ms that it did not make up
while the zone was down. An old reading now counts as silence.

**The leader cuts no epoch until a majority's clocks have been heard in the last second.** Otherwise the first epoch after an outage would have the time at which the outage began. A takeover does not wait, since every member
keeps the readings. A leader whose monotonic clock jumps by over a second waits for the next broadcasts, which is at most 100 ms.

**What is left.** If most clocks go forward together, time follows, and stands still after they are set right. Nothing can set it back.

**On real processes**, with three members and one's clock shifted by a preloaded `clock_gettime`, five calls each:

| One clock | Another member | `now()` minus the moment at which `lockstep call` started | The command took |
|---|---|---|---|
| right | running | 38 to 53 ms | 58 to 72 ms |
| a year ahead | running | 24 to 43 ms | 35 to 56 ms |
| a year ahead | paused | 49 to 143 ms | 97 to 245 ms |
| a year behind | running | 23 to 36 ms | 39 to 47 ms |
| a year behind | paused | −73 to −46 ms | 27 to 60 ms |

In the last case the log lost about 100 ms as the member went silent, and the one right clock could not make that up alone.

## Random numbers

| Seed | Why not |
|---|---|
| The position | A request passes through the log again to find keys or to get a larger allowance. A key chosen by a roll would never be found |
| A random number in each epoch | The same |
| The id alone | It is public, so the caller tries ids until one wins |
| **The id and the fingerprint, hashed with the cluster's secret** | |

The key is that of the state hash, with another prefix, and callers see state hashes only masked. Nothing is hashed until a procedure rolls, so checkout pays for copying about 100 bytes. Each roll is a
hash of the seed and a counter, so a roll that is shown tells nothing of one that is hidden. `Math.random` cannot promise that: it is AssemblyScript's xorshift, and the host only seeds it.

**Missed at first.** With `receipt_retention_s`, a chosen id can run again, and a caller could have replayed a winning one for ever. The seed of a chosen id now includes the horizon of receipts, which must have moved
before the id can run again. It never moves without a retention.

Reconnaissance uses a fixed seed that is not the call's. A key that depends on a roll therefore costs one stale run.

**No seed stops a caller from aborting on a bad roll**, for example by declaring only the key of the best prize. Keeping the payment of an aborted call would break atomicity. So the guide pays and stores the roll in one call, and
grants the prize in another, and `test_rewards.py` plays that caller.
