# Time and random numbers in procedures

**Problem.** Procedures had neither, so callers passed both as arguments. In a trial of a real game, a caller with a fast clock collected a daily reward twice, and callers chose their own loot.

## Time

This section is the first design. [One rule for time](#one-rule-for-time) replaced its votes for silent members.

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

## One rule for time

**Problem.** Each fix of [R16](bugs/r16-clock-step.md) and [R31](bugs/r31-fast-clock-drops-receipts.md) added a guess: a silent member voted for the log's pace, a clock that was far behind abstained, and time went at nine tenths of its pace beside
clocks that were behind. Every guess has a mirror image with the same readings, in which it is wrong. On `fcd08019`, `now()` was 86,399 s ahead with all clocks right, and 8 s and 20 s late beside a dead member.

**The rule,** from format 19. An epoch bears the latest time that most steady clocks have reached, and says whether most clocks are within 5 s of that. If not, `now()` halts the run, which leaves no record, and the gateway
refuses the call. The bit is tested only in `now()`, after a run that has failed, and before an answer *saved*. The three guesses and `wall_rate.rs` are deleted.

| Question | Chosen | Not chosen |
|---|---|---|
| What if too few clocks are heard? | No epoch is cut, as before | To call the epoch unsure. Every restart and pause would then refuse calls |
| Which readings count? | Those whose echo of the leader's own clock is under 3 s old | Those that have just arrived. After a pause, the sockets hold readings of any age, which look like clocks that are behind |
| Which calls are refused? | Those that reach `now()` | All calls of a module that imports it. One auction would stop checkout |
| *Saved* | No call is answered so in such an epoch. It gets its outcome | To let saved calls read the time. The replica does not know what was answered |
| An abort or a refusal? | A refusal | An abort is recorded, so a payment's id would be spent |
| The steady clock | It stays, but only as a limit on the epoch's time. Agreement is judged by the raw clocks | To delete it. All clocks share a source, so three seconds of a wrong source would fire a year's timers, which no command undoes |
| `clock_rate.rs` | It stays. It bounds log time, which must go on while wall clocks disagree | To pace log time by the agreed time. Deadlines would stop, as they once did (R31) |
| Setting the time | An admin's change of the configuration, which takes the clocks' time only if most agree with each other | Going back by itself. Clocks that are wrongly set back would then reopen auctions. Or a time in the command, which can be mistyped |

**Wrong guess.** The first version held the time still in every epoch whose clocks disagreed. By reading, a restore then could no longer name an epoch for a time after slow clocks had been set right
(`restore_after_clocks_set_right.py`), and the feed's times were stale beside one dead member and one clock ahead, where the majority's time is right. So the time goes on, and only procedures are denied it.

**What it broke.** The story of clocks that are set back across a restart failed: after they were set right, calls were refused for minutes. The steady clocks trusted the wrong boot time, and the nine-tenths pace had
hidden that, by keeping the log within 5 s of the true time. A boot time that lies far behind the log is now forgotten.

**Backups.** A restore to a time searches names whose times never go back. Two things now break that.

- *Time stands still* beside clocks that are behind, so a later transaction bears an earlier time, and the replicas' leads ([R26](bugs/r26-restore-after-clocks-ran-ahead.md)) see an outage. Each entry of the change log therefore has the bit, and a restore
  to a time is refused if the last transaction that it keeps has it. The replay reads that entry anyway. A search of the segments for it could take one request for each idle second.
- *Time is set back.* The configuration keeps that epoch and the time that was given up. An upload that passes the epoch notes that time in its progress, and a restore refuses all earlier ones. To stop the backup instead would have left data
  unprotected in the middle of an incident. To search each stretch of times apart would spare the new target, but every name and progress would need its stretch.

**Checks.** Each guard was taken out once. Without the echo's age, right clocks disagreed after a pause of all sequencers. Without the check before *saved*, a saved call never ran. Without the bit in the change log,
a restore had a row from two seconds after its time. A hundred seeds passed, in which 36 runs were refused the time. The command line of `fcd08019` retries a refused call until its timeout, and then reports the refusal.

**Cost.** With three members, one that is down and one wrong clock stop timed calls and timers, where the silent member's vote was right in most such cases. A step forward of all clocks refuses them while it lasts, for up to ten minutes,
where they used to get the steady time. Within the 5 s, a slow clock beside a dead member still makes time late.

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
