# A zone's loss and return

## The problem

On thirty machines at 400,000 trades a second, packed, a zone was killed for 6 s. Each row is one run, and the machines and their other tenants differ.

| | Worst second's p99 while it was down, ms | At its return |
|---|---|---|
| `fcd08019` | 169 | 5,679 trades failed |
| `4644d930` | 114 | 47,412 failed |
| `307a79af` | 502 | 95,640 failed |
| `a33e26e5`, with the first two changes below | 117 | none failed, and 139 ms |
| the same, and the zone returns on empty disks | 383 | none failed, and 356 ms |
| `26d7aeb5`, beside a drop of 60,000/s with bots | 103 | 3,239 trades and 37,937 claims refused, and 614 ms |

The calm seconds of the two runs of `a33e26e5` took 53 to 106 ms, and their machines' floor was 87. **The target of 100 ms is still missed.**

In the run of `307a79af`, the sequencers relayed under 1,000 messages a second when calm, up to 245,000 while the zone was down, and up to 946,000 at its return. All were questions for row sets, and their answers.

- **Late row sets.** Other tenants took over half of one lane's two survivors. Every replica probed for each of that lane's row sets after 50 ms, and again every 40 ms. Each probe and reply was a message of its own through two sequencers, and often a frame.
- **Replays.** Each of 200 restarted replicas asked all 200 senders for each window of its tasks, mostly through the live leaders.

The rig could only pause a machine. With `--restart` it shows the same flood.

## The roofline

A replica that replays 10 s needs about 6,000 row sets, or 2 MB. Both its siblings have just used exactly those. That is a few messages on a connection that exists, and none for a sequencer.
A row set that is only late needs no question at all, but nobody can tell it from a lost one. So a question should cost a sequencer what a row set does: a copy of some bytes into a frame that leaves anyway.

## What changed

| Change | Its own gain |
|---|---|
| **A replay asks a sibling,** and so does a trailing replica. An archive keeps its inputs until the partition's watermark has passed them, while they fit in half of its memory. The trailing sibling is asked first, since no caller waits for it | in the rig, the leaders relayed 800 messages a second at the return, against 190,000. In a story of 20 partitions, none |
| **Questions and answers are joined,** as *errands*. A sequencer does not decode them, and a busy one gives them no frame | in a lane's overload, about 5,500 messages of the leaders for 19,000 errands, each of which used to be two messages of some sequencer |
| **A replay has one question open** at an archive, and gets row sets up to 1 KB without an offer | not measured. A profile of a one-core replica that replayed from a disk showed the scans of a long queue |
| **A roll call in a stall.** The Rust client asks silent sequencers for their status, and copies only the requests of those that do not reply | see the last table |
| **An election of the epoch leader does not make a batch overdue,** and a gateway turns only to lanes whose leaders it hears | see the last table |

The first two together, with `fleet --players 200000 --thin 4 --slowdown 1.5 --settle 2 --seconds 7 --fail zone --fail-at 2 --restart 2`. Its leaders are 80 to 90% busy when calm, so the seconds before the fault vary widely too.

| Worst second's p99, ms | Before the fault | At the loss | At the return |
|---|---|---|---|
| seed 1: before; after | 120; 141 | 221; **277** | 730; 93 |
| seed 2 | 546; 404 | 865; 656 | 832; 194 |

Beside a drop, with `--partitions 40 --lanes 4 --players 100000 --drop 30000 --thin 2 --noise uneven`, no claim is refused. The worst second takes 81 ms at the loss. At the return it takes 52 ms after a pause, and 66 after a restart, with or without disks.
With 27 real processes on a shared, overloaded machine, 8,000 claims a second were refused once in each of two runs: 997 at a wipe with the old program, and 809 after a pause with the new one. There a zone's catching up takes the serving zones' cores.

## The moment of failure

An election stops the order for 40 to 50 ms. But leaders that are 80% busy need four times as long to work off what has gathered, and all that is sent twice adds to that.
When the first sequencer answered again, the client gave the others 5 ms, and then copied all that they owed. Gateways blamed their own lanes for the pause, and turned to the next lane, whose leader might have died with the same zone.

With `--players 200000 --thin 6 --slowdown 1.3 --settle 3 --seconds 1 --fail-at 0.3`, and a client that is modelled on the real one. The figure is the second's p99, in ms.

| Seed | 1 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|
| the epoch leader's machine: before | 84 | 331 | 78 | 66 | 144 | 79 |
| with only a first form of the gateway's change | 84 | 203 | 78 | 66 | | |
| with both changes | 73 | 221 | 69 | 56 | 126 | 69 |
| its zone: before | 372 | 339 | 764 | 107 | 322 | 282 |
| with only that form | 398 | 346 | 293 | 109 | | |
| with both | 103 | 336 | 301 | 85 | 266 | 276 |

Seeds 6 and 7 were not looked at while the changes were made. Neither change has run on separate machines.

## What lost, and wrong guesses

- **A longer wait before probes that prove needless** (`11d4fc92`). It cut the row sets asked for from 6,124 to 317 in a story, but delays each real loss, and stalled four other stories. Joining leaves the timers alone.
- **Asking a sibling's archive as it was.** It began at the crash, and a replay begins up to 10 s earlier, at the checkpoint.
- **That only a replica which is far behind replays.** Within 40 epochs of the newest it counted as current and active, and 146 questions still went to the senders. All that was ordered before its start now counts.
- **That a replaying replica's pace shuts the drop's gate.** A gateway heeds only the pace that comes with a first result.
- **That asks for a gate went to its dead keeper** for a second 120 ms. No keeper was passed over in those runs. A trace of the batches that were written off showed the dead lane.
- **Forgiving a batch every long gap between epochs.** An idle cluster has only long gaps, so a lost batch would never have been overdue.

## What is left

- In seed 4, a lane's survivors lose 51% and 55% of their time, and no other pipeline covers for them. On the real fleet, the epoch log's majority needed a machine that lost half of its cores while the wiped zone was away.
- A sequencer catches up unpaced. A leader sends it up to 128 appends in one turn, and an empty one fetches the whole log. That is the likely cause of the 356 ms, in a second with 147 epochs for the usual 200.
- A replica whose own sequencer is still starting takes its old slices from the next one, which may lead.
- Under a drop an archive's spare inputs last a second or two. The host's replay asks the senders for what is older.
- The clients for Go, Python and TypeScript hedge each request by itself, and hold no roll call. `lockstep proxy` does.
