# Export and import

## The problem

Nothing could give all rows at one point in the order. A live audit of all coins, made of ordinary reads, was off by 750. Snapshots and change logs
[had been built](change-log.md), but each partition's snapshot is of its own epoch, and a snapshot dies with its replica.

Options without numbers were only argued.

## Recording for a while

| Option | Verdict |
|---|---|
| The export switches recording on, and off again if it was off | `kill -9` leaves it on for ever. Of two exports, the first to end breaks the second. It also needs an admin |
| A list of holders in the configuration | still needs an expiry for the dead |
| Replicas compare each slice's time with an expiry | partitions would stop at different epochs, and the recorder would have a second switch |
| **One time, `recording_until`, which only rises. The epoch leader then proposes the version that switches it off** | chosen: replicas do not change, and the client has nothing to undo |

The price is up to 30 s of recording after it is needed. An import begun just after an export spent 11% of the nodes' CPU on the change log's thread.

## A replica that fails halfway

Printed rows cannot be taken back, and a new snapshot is past the export's epoch.

| Option | Verdict |
|---|---|
| Undo changes from a newer snapshot | a deposit cannot be undone: it does not say whether the key existed, or was `007` |
| Copy all pages to disk first, and choose the epoch last | survives any number of failures, as a backup must. But it needs disk for all rows and recording throughout, and prints nothing until the end |
| **Open a spare snapshot on a sibling at the start** | chosen: one more pause for each partition, and it survives the loss of a zone |

## The proof

The rows hash is keyed, and only an admin could learn the key. A snapshot's head now has it. The same key seeded procedures' random numbers, so a backup's token would have foreseen rolls.
Those now have a key of their own. Since each cluster has its own key, two clusters' hashes cannot be compared. The test therefore moves rows to another shape and back.

## Resuming an import

| Option | Verdict |
|---|---|
| An offset in a file beside the input | batches in flight at the kill are sent again, and undo later writes. The folder may be read-only |
| Put only keys that are absent | cannot replace rows, and brings back a row that has since been deleted |
| **A chosen id for each batch, from the rows' digest** | chosen: the receipt commits with the rows. Marks for a run's beginning and end let the same file be loaded again on purpose |

Batches that share a key wait for each other, so the later line wins. One queue for each group of slots would have been simpler, but an export comes slot by slot, and would fill one queue at a time.

## Measured

Two partitions, as nine processes, with the command on the same four cores of a machine whose load average was near 190. So trust the CPU times more than the wall times.
The large file has 100,000 players with 20 items of 200 bytes: 2.1 million rows, 479 MB.

| | Wall | The command's CPU | Its memory | All nodes' CPU |
|---|---|---|---|---|
| import, 1,000 rows | 0.06 s | 0.1 s | 25 MB | |
| export, 1,000 rows | 0.15 s | 0.1 s | 26 MB | |
| export of one tag, just after another export | 0.7 s | 0.1 s | 25 MB | |
| import, 479 MB | 17.7 s | 3.1 s | 42 MB | 61 s |
| export, 479 MB, just after that import | 7.8 s | 3.0 s | 41 MB | 21 s |
| the same, later | 4.5 s | 2.9 s | 43 MB | 6 s, in a run of its own |
| export, 670 MB, under 3,000 trades/s with fees and 2,000 claims/s | 23 s and 15 s | 3.2 s and 3.5 s | 45 MB | |

- **A wrong guess:** 10 µs a row on the nodes looked like a slow scan. A later run took 3 µs, so the rest was probably the import's aftermath. The profile is flat: BLAKE3 has 14% and Zstandard 14%.
- The import is bound by the replicas: three of them each apply and store every row. No function has over 7%. Loading 10 GB into one partition in five minutes would need about 1.4 cores on each replica, by these figures. That was not run.
- **The worst gap was a frozen zone.** Opening four snapshots took 40 s, with recording on, since each call to a frozen replica waited for its timeout. That grows with the number of partitions.
  One round of statuses now finds those replicas first, and the same step took under 5 s.
- A replica rests for a second between pauses, which is the 0.7 s above.

`tests/speed/bulk.py` now measures both at any size. Two runs by hand had rows of 250 bytes, with the stores in memory:

- 40.2 million rows were exported in 145 s, beside 2,000 trades/s on the same four busy cores. The 15.5 GB of output were discarded. The command took 55 s of CPU.
- 1.5 million rows were imported in 5.6 s, on replicas of one core each. That is 3.3 µs a row on each replica, so one core is enough for five minutes, against the estimate above.

## Files

Of 46 ways to save a CSV and 17 to save JSON lines, none was misread. The first version refused a CSV with a further named column, or with spaces in its header, and both now load.
Spaces after every separator are refused, since a value may really begin with one. The `csv` crate takes an unclosed quote to run to the end of the file, without an error, and its line numbers are those
before any empty lines. So it is fed one line at a time.
