# Dead lanes

## The problem

An outside review killed all three sequencers of one lane, and three quarters of the trades on the *other* lanes'
partitions failed. There were two defects.

1. Only a partition's own dispatchers report on it, and no report counted as healthy. Requests for the dead lane's partitions
   entered the log, never got an answer, and filled the windows that all requests share.
2. The truncation point is the least that any lane has released. A dead lane releases nothing, so no log was trimmed again.

## Health

A partition is now unavailable unless a recent status broadcast says otherwise (`gateway/health.rs`), and gateways send no batch to a
silent lane. A report does not age while its receiver is paused.

These are the failed trades among those that name only healthy partitions, in 30 s at 2,000 trades/s a partition. The control
kills the lane's one partition in place of the lane. Every run is shown. Other work loaded the machine heavily.

| | 2 lanes, of 51,000: lane dead (control) | 3 lanes, of 110,000: lane dead (control) |
|---|---|---|
| before | 40,289 (88) | 87,003 (99) |
| reports last 250 ms | 222 (109) | |
| 150 ms, judged when a status broadcast arrives | 189 (65) | 359 (145) |
| 150 ms, judged on time | 203 (91), 156 (76) | 270 (117), 332 (195) |

So a dead lane still costs about twice what a dead partition does. The trades that fail want a key that was lent before the
death was noticed. A dispatcher notices dead replicas in 50 ms, because it expects an acknowledgement, while status broadcasts come only every
100 ms. Status broadcasts every 25 ms should close the gap, but every sequencer sends them to every other, and
[in a fleet](fleet.md) messages are the main cost. That was not tried. Shortening the lifetime gained less than expected.

## The logs

| Option | Why not, or why |
|---|---|
| Leave a silent lane out of the truncation point | Its partitions would miss saved transactions, which other partitions have already acted on. |
| Let another lane feed its partitions | This would keep them serving too. But every replica would need connections to a second lane, and watermarks would have two authors. |
| Spill the pinned log to disk | It only moves the limit. |
| **A deputy writes the dead lane's copy-forwards** | A [copy-forward](recovery.md) already solves this for a dead partition, and the returning lane reads it with the code that it has. |

`sequencer/deputy.rs` explains the design. Five points took thought.

- **The deputy is sent whole entries.** The first plan added only the ward's own local transactions to the deputy's parts. But a
  restarted sequencer of a third lane needs *its* share of the dead lane's entries, and would have stalled. The price is one
  more copy of each lane's traffic in each zone, and the memory to hold it until the truncation point passes. Its effect on peak
  throughput has not been measured. A cluster of one lane pays nothing.
- **A repeated watermark can land after a newer one,** if the ward returns or was only cut off. Taking the union is not enough: the
  stale entry would count as the newest, the real one would be trimmed, and a restarted dispatcher would go back. A stale watermark is
  therefore ignored altogether. A bug planted here survived 3,000 seeds, so a unit test holds the rule.
- **Two lanes can write passes for one partition at once,** so a slice buffer collects them by writer.
- **When may a copy-forward be written?** The old rule was "after assembling every known epoch". A stand-in pulls all its parts, and may
  never get there. The exact rule is "after assembling the epoch that moved the truncation point to where the replay began". A lane's own
  dispatcher now obeys it too, since the epochs that it knows of may end before that one.
- **A deploy is copied forward once for each partition that is down.** The gateways' allowance for deploys during an outage counted it
  once, which for a lane of twenty partitions is twenty times too little. The story of a long outage showed the growth.

A real outage of four minutes, with three lanes at 6,000 trades/s. The table has `lockstep_log_bytes` of a deputy's member, in MB.
The lane served again one second after its restart, and all hashes were equal.

| Seconds | 0 | 45 | 60 | 120 | 135 | 195 | 210 | 240 |
|---|---|---|---|---|---|---|---|---|
| without a deputy | 2 | 14 | 19 | 36 | 40 | 56 | 61 | 69 |
| with one | 2 | 14 | 3 | 17 | 4 | 19 | 5 | 13 |

## Not done

[H10](bugs/h10-lane-outages.md) has since added a second deputy, and lets it write new watermarks. [The guarantees](../docs/guarantees.md#when-a-whole-lane-is-down) list the limits. The one most worth removing was a lane with a
single live member. Its partitions go on working, so their copy-forward would grow without end, and what they need is new watermarks. Each
watermark must be judged against the one before, so a second author needs a handover, which a deputy that only repeats watermarks avoids.

## Long epochs

`epoch_interval_ms` may be 1,000, but several timeouts assumed a few milliseconds. Sequencers thought themselves out of touch
after 500 ms. Once that was fixed, a story showed gateways sending batches again while they waited for their epoch. Those
timeouts, and the one for resending a cut, now allow for the interval. The replay window is counted in epochs, so the cluster file
shrinks it to keep it at 20 s. Replicas needed no change, because dispatchers send heartbeats between epochs.
