# One sync for a lane's entries

## The problem

Since [L5](bugs/l5-blank-block.md), a write to the log took two syncs: one for its record, and one for a note of the log's end. A request met about six in a row: its lane's write, a deputy's write behind that deputy's own, and the epoch's.
Under the drop on one disk, the p99 of trades and claims was 60 and 93 ms in one noisy run, against 13 and 17 in memory.

[No format can drop the note by itself](epoch-cost.md#one-sync-for-a-write), because a damaged last record and a torn one leave the same disk. But a lane has a second witness. No client hears of an entry before an epoch covers it,
so the epoch log knows exactly what each lane must hold.

## The design

- A record of only lanes' and wards' entries is padded to a block's end, and has no note. Votes, trims, epochs and records with under 256 bytes of entries keep both syncs. A request now meets four syncs in a row.
- A lane's member that is not yet a voter *doubts its tail*. Its response to a probe bounds nothing, `disks_never_restored` does not vouch for it, and its floor comes from its rollback guard, two voters or the epoch log's fence.
  The doubt needs no flag, stored or not: it follows from the member's status. A log that is still in the founders' term has never had an entry, so a new cluster needs no fence.
- A fence used to wait 500 ms for a leader. Now a member asks at once if all its peers have responded and only a doubt holds it up.
- A start must not write an acknowledged record again, or one power cut during a start could tear it on every member. So the start syncs the newest segments, drops them from the page cache, and reads what the disk holds.

| Other ways | Why not |
|---|---|
| no note and no doubt, as "a lost tail is only an old disk" | the model check loses an entry in 13 steps with two lost tails. It also does with one beside an old disk, and with one under `disks_never_restored` |
| acknowledge first, and write the note afterwards | it gained 0.2 ms in an earlier trial, because the note delays the next write. It needs the same doubt |
| one sync for the epoch log too | nothing else knows which epochs were released. Damage to the last write of a majority would lose one silently |

## Results

Writes also bypass the page cache now. In a C loop, 12 KiB and a sync took 147 to 177 µs of CPU with `O_DIRECT`, against 201 to 234. `O_DSYNC` saved 8 to 11 µs more, and was left out.
Every way slept nearly three times, on a device without forced writes. Segments were already written in full beforehand, so a sync has no metadata to flush.

Both changes were measured together, on 32 idle cores with one disk: 12 partitions, 4 lanes, 600,000 players and 24,000 trades/s, in two runs of 12 s each. The host was noisy, most of all in the run whose p99 was 23.8.

| | Two syncs | One, direct |
|---|---|---|
| median of trades, ms | 9.0, 9.1 | 7.8, 8.8 |
| their p99 | 13.3, 17.1 | 11.9, 23.8 |
| the log threads' CPU, in cores | 1.13, 1.14 | 0.71, 0.77 |
| their sleeps a second | 25,000 | 17,600 |
| beside the drop: p99 of trades | 21.8, 25.2 | 19.2, 26.5 |
| and of claims | 25.0, 28.8 | 23.1, 31.3 |

**The drop's tail did not measurably improve, and still misses 15 and 20 ms.** We had guessed that it was mostly syncs. On this disk it was not.

## What it costs

- Padding adds 2 KiB to a record on average.
- Each lane takes a fence after a power cut. Under `disks_never_restored`, a lane with a missing member now waits for the epoch log, which it needs in order to serve anyway.
- If every member that held an acknowledged entry loses it, the lane stays down, as before. But no node names the damaged file, and `recover` calls such disks old copies.
- `--trust-disk` vouches for a log whose tail is lost, just as it did for the empty log that replaced a damaged one.

## Checks

The model check has restarts that drop any number of last entries, and the epoch log's fence. The simulator drops tails in power cuts, and has the stories of `lost_tails.rs`.
The block tests run twice: with a vote in every write, where they are as strict as before, and with plain entries, where damage may take only what follows the last note. A power cut may take nothing acknowledged in either run.

**A wrong guess.** The first version exempted term 0, but founders begin in term 1. Every new cluster fenced its lanes, and no test noticed. The stories now assert that.
