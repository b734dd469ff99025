# Fewer frames on many machines, and relief for a full leader

## The problem

On [thirty machines](thirty-machines.md), 400,000 trades/s took 390,000 frames a second and 145 CPU-seconds a million, and followers never took [strides](strides.md). The most that the fleet committed was 1.57M/s, because each lane leader's core thread was full.
A leader's core was then 70 to 75% busy and a follower's 45%, on machines that lost one to two and a half cores to other tenants. On one machine, 24,000 trades/s took 188 to 201 CPU-seconds a million, where the target is 175.

**The roofline.** A wake-up costs a sequencer about 90 µs, half of it in the kernel. With 10 lanes and 200 partitions, an epoch or a stride needs about 130 frames on each machine of a pipeline. The leaders' pipeline must pay that in every tick.
With strides of four and eight ticks for the other two, and Raft's own frames, about half of the frames remain.

## Method

All figures are single runs of 5 to 8 s, at high priority on a busy machine of 32 cores, with folders in memory and a stale compiler profile. Counts repeat to a few percent. One build's CPU time ranged from 179 to 203,
so small gains are judged against the threads that a change does not touch. *Wide* is 40 partitions, 4 lanes, a tick of 10 ms, `--delay-ms 1` and 80,000 trades/s. *Peak* is 12 partitions, 4 lanes and 24,000/s.

## Strides that last

Among 600 replicas on uneven machines one is nearly always late, and that ended all strides. The limit of 1,024 transactions in an epoch ruled them out anyway.

| Change | By itself |
|---|---|
| A leader's late replica *hurries* the second pipeline for two ticks, with one message to the epoch leader. It used to end all strides until the next status broadcast | in the simulator, strides go on beside a replica that stalls for up to 30 ms at a time |
| A brief stall ends strides for 50 to 150 ms, and not for 500. The limit on the load is 128 transactions for each partition and 2,560 for each lane | only many machines can show it |
| A stride's row sets keep to a timetable of four departures, and the third pipeline's strides last 80 ms | wide: a follower's frames of row sets fell from 1,740 to 560 a second, and of slices from 900 to 410 |
| A stride's results ride with the lane's acknowledgement | wide: from 217 frames a second to 1 |
| With a tick of 10 ms, heartbeats are 12.5 ms apart. At 10 ms they raced the appends, and usually won | wide: from 125 a second for a lane's leader and 275 for the epoch leader to under 4, and as many replies |
| While all are calm, a late lane gets an extra epoch in every tick, and not in one of six | not measured: lanes are rarely late on one machine |

| | Frames a second | A follower's wake-ups; its replicas' | CPU-seconds a million | p99, ms |
|---|---|---|---|---|
| wide, before | 71,200 | 2,910; 492 | 151 | 29.8 |
| wide, after | 44,100 | 1,510; 200 | 117 | 27.4 |
| peak, before | 39,100 | 1,500; 216 | 208, 209 | 10.3, 10.3 |
| peak, after | 32,100 | 1,190; 110 | 203, 179, 201: about 7% less | 9.9, 10.9, 10.0 |
| peak, with rests | 27,300 | 1,050; 113 | 187, 183: about 7% less again | 12.9, 11.5 |

The wide cluster took strides half of the time even before, so a fleet that took none should gain more.
**Nothing was measured on an idle machine with a fresh profile.** The same ratio would give 165 to 177 for the peak there, which leaves no room under 175.

## Rests

What is left at the peak is the leaders' pipeline and Raft, which cost the same in every tick. So a calm cluster whose round trip is under 1 ms now adds a *rest* of 1.5 ms to each tick. **That buys 7% of the CPU with 1 ms of the median and 1 to 3 ms of the p99.**

A longer default tick would also slow the drop, which has no time to spare. Switching between two tick lengths would take the lanes out of step at the start of every drop or failure.
With rests, the epoch leader and all lanes put off one tick at a time by the same amount, so they stay in step.

## Relief for a full leader

The leader's profile is flat. At 100,000 trades/s a lane, copying has 10%, wake-ups 15%, results 5% and allocation 7%. No change to one of those would give the missing quarter.
But the gateway's work need not be on the leader at all. The Rust client now sends up to two thirds of a lane's requests to its followers, while the leader's status says that it is over 80% busy (`client/relief.rs`).
Followers on the leader's own host are left out. The other clients do not do this.

| One lane, 6 partitions, 450,000 trades/s offered | Refused | Sequencers' CPU-seconds a million |
|---|---|---|
| all through the leader | 24% | 7.6 |
| with relief, twice | 0.2%, 2.9% | 8.9, 8.2 |

Those runs had two batches a tick from each follower. Each batch is an entry that every sequencer handles, so a busy follower now sends one. That was not measured.

**More lanes on the same machines** would divide the same work, but each lane adds three sequencers. On the fleet a follower took 0.9 cores at 1.57M/s. By estimate, 0.7 of that does not shrink with its lane:
frames, and every other lane's cross-partition transactions. So 20 lanes would take a further 20 cores there, for about the same gain as relief.

## What failed

- **Leaving commits to the leaders where hops are short.** The members' own reports save two hops of 0.15 ms, and take a seventh of the frames at the peak. Without them CPU time fell by under 2%, and wake-ups hardly at all:
  those frames had gone to threads that were awake. The commit "Try leaving commits to the leaders" has it.
- **Ending strides for only 100 ms after any disturbance.** Callers at followers then switched strides on and off, and two stories failed.
- **Being patient with every source in a stride.** A dead follower was noticed a stride later, and its pipeline asked for twice as many row sets. Only loans now get that patience, and parts do not.
- **Beginning a stride at any two close epochs.** A burst of four epochs was held back for nothing. Its small loans then queued behind large ones and were asked for again, and three stories failed. Epochs must now have come steadily for 40 ms.
- An earlier entry blamed the end of 80 ms strides on the limit for stuck tasks. That limit is in real time, and such strides now run with it unchanged.

## Not built

- **API threads that sleep until just before the tick.** They wake 11 times a tick at the peak, and would wake about 7 times, for 3% of the CPU by estimate. A late wake-up would cost its requests a whole tick.
- **Followers that wake only for Raft,** and read their other sockets then. By estimate that is 3% too, and the simulator would not see it.
