# H11. Two stalls for which no fix is known

Both arguments were checked. Each stall is forced by a promise, though neither argument covers all that it was taken to. No code changed.

## A reboot beside a dead sequencer

`reboot_waits.py`: A runs, C is dead, and B reboots on its own disk.

[The argument](../old-disks.md) holds, and needs only this. B and C are a majority with their disks, so any protocol must let them acknowledge a trade while they are cut off from A. If C is then paused and B reboots on
an earlier copy, only a minority has lost data, so promise 7 applies. A has heard nothing, and B's disk is the same as after an honest reboot. So A and B cannot serve in either history. It makes no difference
how long C has seemed dead, since B can bring C up to date.

It carries over to `power_cut.py`, where four of the epoch log's five reboot. The missing member and two restored ones, one in each lane, may be the only three that had an epoch.

Two waits are not forced by that argument, and stay on purpose:

| The wait | Why it is not forced | Why it stays |
|---|---|---|
| the missing member is back on an empty disk | an old disk beside it would be a majority without its data, which the promises leave out | emptying or replacing the paused C would then lose the trade, [as it once did](../lost-data.md) |
| one of five is missing, and two of one lane reboot | they cannot both be old, or their lane has lost its majority | restoring both would then lose epochs silently, and a zone's failure never reboots two of one lane |

## A paused partition among busy players

`paused_host.py`: 40 players on four partitions trade 1,200 times a second, and one partition is paused.

The argument was that a lent key waits for a host that may have answered. That is true, but it is not the main cause: the trades fail whichever partition is paused, and only one is the host.

The argument that holds is this. A trade between Ann, on the paused partition, and Bob is ordered before anyone knows of the pause. It may have been answered *saved*, so it must run at its place in the log, and cannot be aborted
for a fault. Its effect on Bob depends on Ann's rows, which only the paused replicas have. So Bob's next trade must wait, wherever the first one runs. About 375 such trades are ordered each second. In the 0.1 s that it takes to
tell a pause from a delay, they reach 70% of the 30 other players, and trades with those reach the rest.

To end that wait, a trade's outcome would have to be agreed after it has run, with an abort if a partition is silent. That is two-phase commit, which this database exists to avoid, and it has no answer *saved*.

The argument leaves out two things:

- **Trades of healthy players that were sent to the paused host.** Their rows all come from healthy partitions, so another could run them again. That would mend only the host's pause, and the trades above stop the same players anyway.
- **The time until the pause is noticed.** A shorter one would stop fewer players, but only near 10 ms, where an ordinary delay would get a healthy partition refused.
