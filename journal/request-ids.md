# Request ids: dated ids and receipts

This supersedes the mechanisms of [R1](bugs/r1-outage-outlasts-id.md) ([twice](bugs/r1-shed-repeat.md)),
[H16](bugs/h16-records-doubled.md), [H20](bugs/h20-bursts-keep-records.md) and [V7](bugs/v7-burst-of-records.md).

## The problem

Every record expired after ten minutes, and a repeat after that ran again. The README's first trade paid twice after
12 minutes. We had narrowed this with service marks, partners, reminders and renewals, which stopped a record's clock whenever its caller
might still be asking. No such rule can cover a caller whom the cluster does not hear. Keeping records longer also
made them harder to bound, which took windows at the gateways and room for records that were still owed.

## The choice

Either the id stops being runnable before its record goes, or the record never goes.

| Option | Verdict |
|---|---|
| Keep every record for ever | 87 bytes each on disk: 15 GB a day on a partition of 10 GB at peak |
| Require a date in every id | breaks every program that chooses its ids, such as an order number |
| Sessions, as in Raft's thesis | permanent state for each client on every partition, and no help for chosen ids |
| **Both kinds, told apart by the id's bytes** | checkout uses dated ids, and any other id is safe by default |

- **A late copy never reads a record.** It gets `WindowEnded` from its date alone, and the gateway then sends a recall, which runs only at the
  id's home. So no loan holds anything that replicas may differ in. Of all results only `Evicted` is exempt from comparison.
- **Evicted records are told from absent ones** by one time, `forgotten_before`, which is stored with the deletions.
- **Receipts are not rows.** As hidden rows they would get hashes and transfers for nothing. But each would take a group in the cache, and the cache cannot write a
  key that it has not loaded. They count in the state hash when they are made, and in no slot's sum, since replicas purge at different times.
- **The checkpoint's job purges.** A job of its own could delete a receipt that had been made anew since its scan.
- **The horizon is in the epoch record.** Computed from each node's setting, it would fork replicas while the setting is being changed.
- **Large outcomes spill** beyond a quota, which replaces the windows. We first spilled only when the whole share was full. One token's
  burst could then have filled the share, and shut out the others for ten minutes.
- **A slot's records** are in eight of the index's 256 shards, so listing them costs nothing while they are added. [Moves](moves.md) superseded that.
- **A token that may not write** leaves no receipt, because it may not give a read an id. We built a fourth kind of id for such tokens before
  we found that rule, and removed it. An application token can leave receipts with any procedure that it may call.

## What it costs

These figures are from RocksDB. [Our own tables](own-tables.md#a-replica-that-is-behind) meet the goal.

Server CPU for each trade, in µs, with one partition and 200,000 players. All runs were on four cores of a 32-core machine with a load average of 50 to 150,
so only large differences count. The new builds had no fitting profile, and `a27f4ec4` had one.

| Ids | Receipts stored | Trades/s | µs | Of that, compaction |
|---|---|---|---|---|
| `a27f4ec4` | | 20,000 | 79 | 14 |
| dated | 0 | 20,000 | 80 | 13 |
| chosen | 0 to 0.5M | 20,000 | 93 | 19 |
| chosen | 50M to 57M | 30,000 | 102, 115, 111, 126 | 24, 45, 46, 62 |
| dated | 0 | 10,000 | 124, 128, 101 | 27, 38, 26 |
| chosen, beside the row above | 57M to 59M | 10,000 | 222, 179, 171 | 116, 67, 96 |

For the last three rows, 50M receipts were written by `StoreBuilder`, and checkpoints and compaction ran at normal priority, since they starved otherwise.
In several of those runs up to 5% of the trades failed.

**The goal was 1.3 times the CPU of dated ids with 50M receipts, and it is missed: 1.4 to 1.8.** With few receipts it is 1.17.
We guessed that the miss on disk would be the main cost. With the filter it is 7 µs a trade, for the 1% of ids that the filter cannot rule out.
Without a filter it was 150 µs. Nearly all the rest is compaction: a receipt and its witness have random keys, and are rewritten at every level.
The dated runs had a store a twentieth of the size, so some of that is the price of any large store.

Not tried, in the order of promise:

1. Put a period in front of the slot in the key, so that old receipts are never rewritten. A hit in the filter must then find the period.
2. Keep receipts in a store of their own with tiered compaction. They are seldom deleted, so its dead rows would not matter. Commits would span two stores.
3. Drop their witnesses, which halves the entries. A flipped bit could then hide a receipt, and a repeat would run on that replica.

Unstored receipts were at first the values of a hash map, whose insertions took 4% of a replica's CPU. They are now a list with a small index. That gain was not measured alone.

The filter is not stored. After a start, scanning 50M receipts takes about 30 CPU-seconds in the background, and a slot's ids are read from disk until the scan has passed it.
On a machine with no idle time the scan did not finish in five minutes.

## Tests

The oracle parses and judges ids by its own code (`sim/id_rules.rs`). Half of the seeds' ids are dated, some ahead and some long past. Three seeds in ten have a retention, and most have
tiny filters and little room for closed records. In 200 seeds, 1,361 repeats were answered after their window, 4,701 were told `NeverRan`, and replicas said `Evicted` 5,416 times. All 14 bugs of
`tools/planted-bugs ids:` are caught.

One story about the log began to fail: a backlog that had been copied forward was not copied again until its partition was known to be dead, a second later.
By then the log had no room for the copy. [The fix](bugs/h3-wasted-copies.md) copies it again at once if two of its replicas are silent.
