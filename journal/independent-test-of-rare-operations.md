# Sent calls, watches and bases beside the rarer operations

An independent test of sent calls, watches and backups' bases, by a model. The clusters were real, with one to three partitions, on two cores of a busy machine.
Each case ran on two builds, `0.3.0-dev+246f7b77` and `+b07a106d`, unless its row says otherwise.

## Sent calls and watches

`tests/promises/rare_operations.py` pays through chains of one to five sent calls, and each hop counts its own runs. The answers then give every row that a cluster or a restore must end with.
Each view of a watch must have exactly the tickets of its epoch, and the coins that its other rows explain. One watch is `lockstep watch`, and one is a sequencer's events.
With one payment taken from the record (`CONTROL=1`), the judges of rows, views and restores all failed.

| `CASE` | What happens | Payments | Result |
|---|---|---|---|
| `reshape` | 2, 3 and 1 partitions, and 1, 2 and 1 lanes. The sent procedure is disabled three times, and removed by a deploy. One token may not read. Three restores, two of them to times at which calls were failing | 881; 1,307 | held |
| `upgrade` | Format 18 sets timers and writes a backup. Then come the upgrade, a module that sends, and a resize. Restores to the end, and to a time before the upgrade | 341; 606 | held. A module that sends is refused before the upgrade, and a watch waits for it |
| `imports` | A secure cluster's export goes into its source, once the players' rows are deleted. It also goes into an open cluster without the module, with kills and `--restart` | 99; 120 | held |
| `interrupted_import` | The import is killed 23 and 31 times, with a shrink in between | 2,526; 2,657 | held |
| `early_import` | An export with sent calls goes into format 18, and again after the upgrade | 75; 77 | held. Nothing is loaded at first |
| `watched_restore` | Watches outlive their cluster, which is restored to an earlier time at the same address | 144; 150 | held. Both go back to the restored rows |
| `rights` | A token that may not read asks every node. Cold tags of 16,000 and 17,000 rows, 60 stalled readers on one token, 200 calls opened and dropped, and a revocation | 416; 235 | held |
| `cold` | Four cold tags of 6 MB, with a cache of 4 MB | 36; 33 | held |

Two refusals before the upgrade do not name their cause, since the previous program words them. The import says "a key cannot be empty", and the deploy "cannot find definition for import (lockstep,send)".

## Bases

`tests/promises/base_in_parts.py` overwrites 80 MB with puts, deletes and deposits under chosen ids, while the bucket takes a page every 1.8 s. A replay of the answers must give each restore and export.
In each restore, 300 repeated ids must get their first positions.

| Load | Result |
|---|---|
| a save of 100 KB, then 15 ms of rest, on disks of 184 MiB (`CASE=quicker`). Twice, on the first build | **no base ended,** in 300 s beside other tests, and in about 190 s alone. No restore was possible |
| the same with 35 ms of rest, which was chosen after that miss, to reach a restore | held. The base began at epoch 828, and served from 2,045 or 2,037. Restores to that epoch and to the end were exact |
| two partitions, two killed replicas and two exports, on the first build | held. Its shrink was refused for want of room, so nothing moved |
| the same on 300 MiB, on the second build (`CASE=moves`), with the shrink | held. Only epochs from the survivor's second base on could be restored |

**The miss is of H47's kind.** The logs show a gap in the change log within a minute, after which a base keeps its one snapshot. About every 45 s a replica with a full disk then fetches a sibling's state,
and the base fails as its lease ends. That the snapshot is what fills that disk is inferred, and was not measured. `lockstep backup` went on waiting, and never claimed that anything could be restored.

## Not tried

- An import over a cluster that has sent calls since the export. They stay like any other row, so by the documents they should pay although the import has undone their debits.
- Inserted keys, and `setWithKeys`. Sent calls that declare too few keys were tried.
- Cancelling single watches over gRPC, and watches through a proxy.
- Slots that move during a base that is known to be in parts.
