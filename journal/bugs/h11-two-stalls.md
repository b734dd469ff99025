# H11. Two stalls for which no fix is known

Both arguments were checked. Each stall is forced by a promise, though each argument leaves out two cases. Fixes for three of those were tried, and undone. No code changed.

## A reboot beside a dead sequencer

The argument covers only a stop without warning. One after SIGTERM [now heals](../announced-stops.md).

`reboot_waits.py`: A runs, C is dead, and B reboots on its own disk.

[The argument](../old-disks.md) holds, and needs only this. B and C are a majority with their disks, so any protocol must let them acknowledge a trade while they are cut off from A. If C is then paused and B reboots on
an earlier copy, only a minority has lost data, so promise 7 applies. A has heard nothing, and B's disk is the same as after an honest reboot. So A and B cannot serve in either history. It makes no difference
how long C has seemed dead, since B can bring C up to date.

It carries over to `power_cut.py`, where four of the epoch log's five reboot. The missing member and two restored ones, one in each lane, may be the only three that had an epoch.

Two waits are not forced by that argument, because an old disk in them would mean that some group has lost its majority. Each has a fix of one line. Both fixes were written, ended the wait, and lost acknowledged writes.

| The wait | The fix that was tried | The run in which it failed |
|---|---|---|
| the missing member is back on an empty disk | a voter's response is enough if the other peer has lost its data | A is cut off while B and C acknowledge a trade. B is restored, and C is replaced. A and B released a second record for an epoch |
| one of five is missing, and two of one lane reboot | each counts the other as a voter, since both can be old only if their lane has lost its majority | the two acknowledge a trade with the fifth, which is then paused, and both are restored. The four released a second record for an epoch |

No narrower fix is safe. The members that run have the same disks, and have heard the same from each other, in the wait and in its twin. The system comes through both twins with every write today,
and without a majority it must delay rather than give a wrong answer. So the waits stay: `lockstep recover` ends them, and `disks_never_restored` avoids them.
`sim/tests/waits.rs` has each wait as an expected failure, and each twin as a test.

## A paused partition among busy players

`paused_host.py`: 40 players on four partitions trade 1,200 times a second, and one partition is paused.

The argument was that a lent key waits for a host that may have answered. That is true, but it is not the main cause: the trades fail whichever partition is paused, and only one is the host.

The argument that holds is this. A trade between Ann, on the paused partition, and Bob is ordered before anyone knows of the pause. It may have been answered *saved*, so it must run at its place in the log, and cannot be aborted
for a fault. Its effect on Bob depends on Ann's rows, which only the paused replicas have. So Bob's next trade must wait, wherever the first one runs. About 375 such trades are ordered each second. In the 0.1 s that it takes to
tell a pause from a delay, they reach 70% of the 30 other players, and trades with those reach the rest.

To end that wait, a trade's outcome would have to be agreed after it has run, with an abort if a partition is silent. That is two-phase commit, which this database exists to avoid, and it has no answer *saved*.

The argument leaves out two things.

**The time until the pause is noticed.** A shorter time was tried in the simulator, with the script's load: each partition was paused on two seeds, and the timers for a silent partition and for a stuck task were cut together.
Even one round trip, which a healthy disk can take for a sync, does not end the stall, so the change was undone.

| The timers | Healthy players' trades that failed |
|---|---|
| 50 ms, as shipped | 100% |
| 25 ms | 96 to 100% |
| 10 ms | 55 to 97% |
| 5 ms | 21 to 96% |

**Trades of healthy players that were sent to the paused host.** Their rows all come from healthy partitions, so another could run them again. That was not tried: it needs a second host for a loan, agreed through the log and replayed alike.
It could at best make the host's pause like any other partition's, and in those runs all four fail 100% of the trades. A host is always the home of one of the busy players, so the argument above applies to it too.
