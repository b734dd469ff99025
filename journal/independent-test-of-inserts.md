# Inserted keys and timers with keys

An independent test of `position()` and `timers.setWithKeys`, by a model, on the build `0.3.0+fba97bf1`. **It found no lost data and no wrong answer.**
The clusters were real, with two to five partitions, on two cores of a machine whose load was three times its cores.

## Method

[jobs.ts](../tests/promises/jobs.ts) runs scripts. A call inserts keys under its position by put, add and deposit, reads them back in pages and scans, removes them again, takes rows from either end, and aborts after it has inserted.
Some calls use two queues. They declare ranges, whole prefixes, too little or nothing. Three in ten also set, replace or cancel a timer, or send a call, with keys that are right, too few, too many, too weak or another timer's.
Timers insert and take rows too, set further timers, and abort while a gate is closed.

[inserts.py](../tests/promises/inserts.py) is an interpreter of those scripts, written from the guide. It runs beside the load of `resizes.py`, and replays the calls by position. It must give every answer, repeat, strict or bounded page, write in the feed, and export with its timers.
In each restored or imported cluster, the due timers must run once, repeats must get their first outcomes, and a restore's new positions must follow the old. Watches of the queues are held against the feed, and `lockstep explain` runs a call again every 2 s.
Nine doctored records must be rejected.

```sh
python3 tests/promises/resizes.py run target/release/lockstep --inserters 12 --watchers 2 --rate 20 --lanes 1
```

## Runs

These are all the runs. The three differences in the last column were mistakes of the interpreter.

| Seed | Callers | What happened | Answers to calls | Timers and sent calls | Restores, imports | Result |
|---|---|---|---|---|---|---|
| 1 | 4 | 2 to 5 partitions | 479 | 86 | 2, 1 | it wanted a timer's result in the feed, and a repeat's old position after an import. Nothing else differed |
| 2 | 12 | 3 to 5 partitions, three whole partitions killed, a zone wiped | 2,505 | 557 | 3, 2 | held |
| 4 | 30 | two lanes, a zone killed | 4,216 | 762 | 2, 1 | it allowed only one order of a timer and the one that sets it again, after a restore. The same record then held |
| 5 | 60 | pauses and kills | 9,861 | 1,593 | 2, 1 | held |
| 6 | 10 | 2 to 3 partitions, five wipes, a killed resize | 4,075 | 837 | 3, 2 | held |
| 7 | 50 | a change of lanes, all nodes killed twice, a partition killed, a pause. The queues became a contended set | 9,338 | 1,540 | 2, 1 | held |

With seeds 4 and 6, one of the older doctored records was not rejected under its own name. In 6 it hid an abort that only one look-up had shown. In 4 it probably repeated a timer that another judge owns, but that record was not kept. Both lies now choose their victims more narrowly.

## Single calls

These ran once on a secure cluster, as an admin and as a token that may not read. The script was not kept.

| Tried | Result |
|---|---|
| an insert outside the range's prefix, before its `after`, in a range that is only read, without a tag, inside the tag, or in a timers' tag | `undeclared_key` |
| keys of 1,024 and 1,025 bytes | committed; `too_large` |
| 100 inserts under one declared range, or discovered after one `rangeToWrite` | committed |
| a later call's keys that are empty, too long, reserved, without a tag, of a limit below 0 or above 16,384, or over 2 KiB | the setter traps, and says why |
| 17 ranges, 150 keys, the timers' own tags, or 10 MB of rows that it never touches | it ran once |
| binary keys on failing timers of a revoked token, exported and imported twice | each ran once in the source, and once after the imports |

## What surprised

- **An imported receipt has a new position.** The guide promises only the first *outcome*, so a result that holds `position()` then differs from its answer's position.
- **A discovered insert costs a range.** Each different text before the position counts as one of the 16, so inserts into 20 tags, or behind 100 texts, were `too_large`, unless a written range around them was declared or read first. A timer that did so should be retried for ever.
- **"Anywhere in a range" excludes what lies before its `after`.**

## Not tried

Inserts over gRPC or through a proxy, the Rust kit, an upgrade from format 18 (which has neither call), power cuts, and more than about 160 calls a second.
