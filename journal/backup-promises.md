# One definition of what a backup can restore

## The problem

Status, `--to`, `--check`, `--at`, pruning and the choice of bases each had a rule for what can be restored. And readers knew only listings, so lost, pruned and unwritten objects looked alike.
That caused [L18](bugs/l18-bases-miss-moved-slots.md), [L19](bugs/l19-restore-falls-back-to-a-shrink.md), [L22](bugs/l22-lost-object-goes-unnoticed.md) and others.

## The design

The inventory holds the one rule. Partition 0's uploader *audits* the target by it, and stores what it found as the next *promise*.

| Option | Verdict |
|---|---|
| Every partition audits | the listings grow with the square of the partitions. They do so only while partition 0's uploader is of 0.2.0 |
| The promise is a part of `progress/0` | a late write could take it back |
| A promise lists spans | it could not name the object that is missing |
| **A promise lists names, and is created once under the next number** | chosen |
| Promises only after `upgrade finalise` | the bugs would stay until then. An uploader of 0.2.0 drops the field that makes promises count, which voids them just when it could break them |

## The test

The simulator asked the backup what to expect. It keeps a ledger of claims instead. On the code of 0.2.0, 22 of the first 39 seeds with a backup fail it. It found these in the new code:

- The lag was too small by a few epochs, and left out a partition that had been removed before its last upload.
- A time was claimed, and taken back by a later gap, or by a partition that joined.
- With one segment lost and a longer one in its place, `--at` a time kept later transactions.
- With both the label and `progress/0` lost, the target had no owner.
- While time stood still, `--at` a time ended with the backup, though later transactions had that time too (seed 81000569).
- Before `upgrade finalise`, a damaged segment stopped the comparison of histories, and so the upload, for good (81000678).
- A shape that was lost before a promise named it showed only to a restore. The progress names it meanwhile (81000953).
- `--at` a time failed on a damaged segment that no restore needs, and that `--check` therefore passes (82000650).
- A span's first time was taken back by a base that arrived later, of a partition that had had work but no transaction since (92000577). Such a time now restores the span's first epoch.

Some seeds have a change log of 1 to 3 KB, which is trimmed between two rounds of the upload, so one gap follows another. An upload that has been overtaken so reads eight times as often for a while.
That mended five of eight such seeds. In the others the log is smaller than what is pending between two appends, so entries go before any reader can have them. A cluster file allows no log under 1 MB.
So the ledger pauses the load if a log under 4 KB has got a gap after the faults have ended, and demands that the backup then catches up.
With no pause at all, seeds 92000998 and 92002218 fail so: both have a log under 2 KB and 1,000 requests a second. To pass them, a log would have to exceed its configured size.

A lost or damaged object excuses only the claims that were made before it. Status is believed again two promises later. If no other object told of the lost one yet, the target is as it was before that arrived,
so no check can miss it. That takes back only what a check has claimed from that object's first epoch on. The claims of `--to` and of status all stand. The ledger has no roll-backs of the whole cluster: `two_histories_mix.py` and its neighbours have those.

After the last change, the first 1,598 seeds with a backup in `93000000..93008400` passed. In earlier runs, seeds 493 and 92002437 timed out waiting for the simulator's own readers. Both divide the limits by 4,096,
and in 493 the reader of the change log was half as fast as the load. That is open.

## What it costs

Two partitions, ten transactions a second, one minute, against an S3 mock. One run each.

| | 0.2.0 | With promises |
|---|---|---|
| reads | 607 | 714 |
| writes | 238 | 244 |
| listings | 24 | 101 |
| bytes written | 73 KB | 79 KB |
| bytes read | 42 KB | 194 KB |
| the first `--to`, and a second | 2.5 s, 1.0 s | 2.8 s, 0.7 s |

An audit lists all segments since the newest bases, so it grows through the day, and rests ten times as long as it took. Pruning reads each base once. Checkout's p99 was not measured.
