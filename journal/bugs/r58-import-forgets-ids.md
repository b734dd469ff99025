# R58. After a move by export and import, a repeated id paid twice, or changed its position

**Found by** an independent test of backups, by a model. It is fixed for dated ids and for `--prefix`.

## Dated ids

**Cause.** Every cluster's log time began at 0, so the old cluster's dates came round again in the new one.

**Fix.** `lockstep init` begins the log time at a random point among 300,000,000,000 ms. An earlier date gets `forgotten`, and never `expired`, which would invite a new id. A later one is `invalid`. Two clusters' windows meet by a chance of a few in a million.

| Option | Verdict |
|---|---|
| Export the dated records | the new cluster cannot keep one whose date is ahead, and the old one has evicted the oldest |
| The import moves the log time on | it needs a new entry in the epoch log, and would end every window and retention there |
| The first epoch leaps | deadlines of requests that are already under way would pass |
| **The genesis has the time** | chosen: a restore does that already |

**Cost.** Log time lasts at least 19 years before it looks like Unix time, and not 31. A cluster that is founded with a node of 0.3.0 still begins at 0. It is safe as a target only for clusters that did not.

## `--prefix`

**Cause.** It exported no receipts, since a receipt does not say which rows its request wrote.

**Fix.** For that very reason it now exports all of them. Those of the prefix's slot would not do: `order-17` can pay `{ann}`.

**Cost.** It needs every partition, and holds other players' outcomes. `--rows-only` gives what it gave before.

## What stays open

**A file without receipts,** from `--rows-only`, from 0.3.0's `--prefix` or from an earlier release. Take two clusters with equal rows, of which only one has run the id `x`. Their files are equal, and yet `x` must run after one import and not after the other.
So no import can be right for both. Refusing such files would refuse every CSV, and every earlier export.

**The position.** The receipt could carry it even in format 19, as the outcome of a look-up. But clients set `min_epoch` to the newest position that they have seen. A position from a month-old cluster lies a month ahead in the new one, so one repeat would get all that
client's bounded reads refused. One that lies behind is another transaction's, in the feed and for `explain`. Both promises hold only if the new history goes on from the old one's epochs, which is settled at its founding. A restore does that.

**Test.** `import_forgets_ids.py`, with the cases `dated` and `prefix`. `position` and `rows` still show.

**A try that is left.** If `init` began the epochs at a number that follows the date, as it now begins the log time at random, an older cluster's positions would nearly always lie before a newer one's genesis. They would then be in nobody's future, and name no other transaction. Every epoch would have twelve digits from the start, which is all that a sent call's name has room for.
