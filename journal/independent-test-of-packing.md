# An independent test of packed replicas and overlapping syncs, by a model

The tester wrote none of the code. It tested [several replicas in one process](packed-replicas.md), and [measured election timers and overlapping syncs](slow-disks.md), against
[the guarantees](../docs/guarantees.md) and [the table of a packed process](../docs/deploying.md#several-replicas-in-one-process). It found no lost write and no wrong answer, and one fault of `replace`, which is fixed.

## Method

A descendant of [the promise check](../tests/promises), which is not in the repository, recorded all that clients sent and got. It replayed the outcomes by position on one map, and compared every answer, line of the feed, export and restore.
It shares no code with the product, and caught 23 of 23 doctored records. Clusters had 9 to 27 nodes on three cores of a busy machine, so no speed was judged.

The check learnt to run one process for each lane and zone, to move replicas in and out at restarts, and to deal these faults:

- One name of a paused process is replaced elsewhere. Later starts of that process may still give the name.
- An old or empty folder is renamed into the place of a running replica's.
- Syncs take 5 to 100 ms on average, at random, so that they finish out of order. One node's syncs hang.
- On such disks, the power is cut, which drops what was not synced. Or a sequencer loses its last 1 to 21 blocks, and perhaps slots of the file `end`, while the only other member that has those writes is paused.

| Seed | Build | Shape | Aim | Replayed | Result |
|---|---|---|---|---|---|
| 8001 | `d22d2198` | packed | folders, `replace`, a drop beside rows of 256 KB | 60,671 | passed |
| 8002 | `d22d2198` | packed, secure | fencing | 106,696 | **a `replace` failed** |
| 8003 | `d22d2198` | one process for each zone | damaged tables, slow disks | 52,438 | passed, when judged again |
| 8004 | `d22d2198` | packed, three lanes | kills, wipes in turn | 36,197 | passed |
| 8005 | `26e5a76e` | one process for each zone | power cuts on slow disks | 29,566 | passed |
| 8006 | `26e5a76e` | not packed | damaged tails, hung disks | 7,580 | the check was wrong |
| 8006 | `26e5a76e` | not packed | the same | 7,492 | passed |
| 8002 | `26e5a76e` | packed, secure | fencing | 47,235 | passed |
| 8007 | `26e5a76e` | not packed | a broad mix | 64,679 | passed |
| 8008 | `26e5a76e` | packed | a broad mix | 63,002 | passed |

Only `26e5a76e` has the overlapping syncs and the fix. From there to `d434571c`, the server changed only in its version, a pinned digest and a line of help. A seed fixes the load, but not the faults.

**The check itself was wrong three times,** and nobody else has reviewed these changes:

- It took an export's lines of receipts and timers for rows. That failed a first run of 8001, which is not counted here and had no other finding.
- It did not know that a call under a chosen id is now refused as `procedure_disabled`. That failed 8003, and added findings to 8002.
- It blamed two sequencers for logging the damage that it had dealt them, in 8006. It now excuses those messages there, as it does after flipped bits.

## Verdicts

The ten runs dealt 74 kills, 47 pauses, 16 reboots, 6 SIGTERMs, 36 cuts, 21 wipes, 5 old folders, 12 replacements, 25 damaged tables, 23 spells of slow disks, 9 hung disks, 7 damaged tails and 6 power cuts. Many hit several nodes.

| Promise | Verdict | Count |
|---|---|---|
| Nothing answered is lost or reversed; strictly serializable; the same outcome everywhere | held | 475,556 transactions, 3,989 *saved* answers |
| Replicas have equal hashes | held | 15,974 comparisons |
| No acknowledgement without a majority | held | 386 answers |
| A refused attempt has no effect | held | 57,170 ids that never ran, 1,719 refused writes without an id |
| An id takes effect once | held | 538,111 outcomes |
| An old, empty or damaged disk catches up first | held | the faults above. The damaged logs held 783 overlapping records |
| The feed, exports, backups and timers are true | held | 422,601 lines, 63 exports, 12 restores, 5,277 timers |
| The cluster returns unaided | held | 138 recoveries. In the first 8002, the check then waited in vain for the replacement |
| A replaced name stops, and only it | held | 8 names, and 4 later starts that gave such a name |
| A hung disk holds up no other replica of its process | held | 5 neighbours |
| A process stays within the sum of its budgets | held | at most 148 MiB for each replica, of 512, with no hostile load |
| **A paused node can be replaced** | **broken during a resize; fixed** | below |

Other checks, which all passed:

- `tests/power/cuts.py` with three lanes, on `26e5a76e`: 6 cuts, and 25,161 answers reproduced.
- `tests/promises/resizes.py` under `up --packed`, before the overlapping syncs: three changes of lanes beside 13 faults, and 31,889 attempts. It drew no change of partitions, so growing and shrinking were not tested packed. Slots moved in most runs above.
- A copy of a packed host never served, whether the original ran, was paused or was dead.
- A replica with its neighbour's certificate stopped, and the neighbour served. No altered program offered such a certificate on a trunk: only the author's unit test does that.
- A repeated name and a sequencer among the names are refused. So are folders of format 18, which then still ran unpacked and upgraded.
- An unknown name, two names for one folder, and a damaged `identity` or `membership` stop only that replica.

## The find: `replace` failed during a resize

In 8002, `replace` ended after 20 s with "the command was held up after its checks". The first guess was packing, since three nodes were paused at once. But on an idle packed cluster it took 10 s, twice.

A resize had been moving slots meanwhile. `Client::statuses` asked all nodes again whenever the shape's version had changed, and beside a silent node each round takes its whole timeout of 3 s.
So it returned only once no slot had moved for a round, and by then the lease had ended. `status` uses the same call. Nothing was lost, but a long resize could have kept a silent machine from being replaced.

It now asks again only if the nodes have changed (`26e5a76e`). In an unpacked cluster that grew from two to four partitions, `replace` of a paused replica failed after 24 s before, and succeeds after 12 s now.
The test is `statuses_do_not_wait_for_slots_to_stop_moving`.

## Fixed since

- One folder of format 18 among the names, such as an old disk, kept the whole process from starting. A folder that cannot be prepared, for whatever reason, now keeps out only its own replica. `up --packed` gives an old folder a process of its own.
- Two replicas of one partition could be packed without a word. That is now refused. The test of a replica that cannot run had used such a pair, and now uses a third partition.

## Left open

- A replica's full or failing disk, real volumes, and more than four replicas in a process were not tested.
