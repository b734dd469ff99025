# T1. The last kinds of failing seed

Each was traced on `fcd08019`'s draws. None gave a wrong answer. The backups' seeds have their own file.

| Seeds | Cause | Who was wrong |
|---|---|---|
| 91000346 | [one write passed the notes' share](t1-write-beyond-the-notes.md) without being a burst | the system, with a share that no real node has |
| 120002998, 140002068 | [loans that cannot wait](t1-sent-log-bound.md) | both |
| 72000097 | [remnants](t1-remnants-beyond-the-inbox.md) | both |
| 71000214 | a burst of slices | the check |
| 140002813 | bulk rows, copied twice | the check |
| 140003167 | two of three registrars had lost their files | the simulator's operator |
| 210000221, with separate streams | [the lag of a removed partition](r49-lag-of-a-removed-partition.md) | the system |
| 220000784, the same | the load overflowed a change log of 5.6 KB | the check |
| 200000099, and six earlier | [the load outran a transfer](t1-fetch-chased-records.md) | the check |

Several checks now allow more, each only in its own case. In all other runs they are as before.

**The notes.** An eighth of a small share counts as a burst. That had been tried, and undone only because the larger pages passed the sent log's bound.

**Loans and remnants.** A receiver frees an epoch's row sets only once it has them all, so no rule at the lender can bound them. The inbox already had an answer for what cannot wait: the cache of rows gives way.
It now does so for a sent log beyond its share, and for remnants, so the node's total holds until the cache is empty. A sent log on disk, or admission by the bytes that a request may borrow, would bound it outright. Neither was tried.

The check allowed eight requests of 12 KB, while the load lends rows of 40 KB. It now allows, if that is more, the row set that crossed the share and each receiver's largest epoch. Remnants are not counted.
An exact check would have to know the order in which row sets were added within a turn, since an epoch that runs late may add its own too. The unit tests of `sent_log.rs` check that rule.

**Slices.** A replica restarted, and requests waited at twelve gateways. All were then admitted at once: 264 in two epochs, 3 ms apart. A dispatcher must assemble every committed epoch, and can stop the gateways only by its next report.
So the check counts the largest burst of one report interval, if that is over 84 KB. Test: `a_burst_through_every_lane…`.

**A cluster that did not grow.** The seed shrinks a move's timeout from 60 s to 0.5 s. A request added 8,193 rows during the copy, and the page that held them took its target longer than that.
The move lapsed, was purged, and then succeeded, but the check allowed time for one copy of such rows. It now allows another after a cancellation, if bulk rows were added during that move, or it began amid the faults.
Test: `bulk_rows_are_moved_again…`. The first guess, that the notes had overflowed, was wrong.

**A node that did not return.** This was H24: a sequencer and two registrars had lost their disks, and the other sequencers restarted. The runbook prescribes `--trust-disk` on just enough registrars, and the simulator's operator only ran `recover`.
It now follows the runbook. Test: `the_runbook_ends_a_wait…`.

**A transfer that never ended.** With chunks of 71 bytes, a round trip carries one record, and the load makes more. That is H70, and no design catches up then. All seven such seeds had chunks of under 256 bytes.
In such seeds the load now rests if a node has not served after 10 s. The limit is still 30 s. Larger chunks for all would have left the smallest untested. Test: `a_fetch_in_tiny_chunks_ends_once_the_load_rests`.

**A change log of 5.6 KB** overflowed every second without any fault, so the backup never caught up. The load already rested after such a gap, but only with logs under 4 KB. That limit is now 40 KB, the load's largest write.

**Not fixed.** [A read of all partitions can starve](t1-backlog-never-drained.md) beside a load that no seed draws. That is now H95.

## Fresh seeds since

| Build | Seeds | Failed |
|---|---|---|
| `ff3e2e3b` | 1,500 from 210000000 | 210000221, which was R49 |
| `7ffeb10f` | 1,300 from 220000000 and 221000000 | 220000784, by its change log |
| four builds of format 19, up to `2e898bf9` | 2,750 from 230000000, 231000000, 232000000 and 233000000 | 231000844 |
| `bfea14d5`, with the narrower checks below | 2,500 from 240000000 | 240002058 |
| `394fbd71`, with the fix for that seed | 100 from 262000000 | 262000091 |
| `40129747` | 105 from 330001000 | none |

**231000844 is not fixed,** though it passes on the last build's draws. It is H70 again, and resting the load did not suffice. Its chunks of 143 bytes carry one record or one deletion each, in one stream, about 45 a second. The transfer was going on steadily when the 30 s ended.
Such a transfer takes as long as the state is large, so the check would have to count its steps, as it does for bulk rows.
Its first round gave a whole state after 15 s. The second, meant to shorten the replay, took longer than that. Declining such a round [was tried before](t1-fetch-chased-records.md#keeping-a-whole-copy-tried-and-undone).

**240002058 was the system's fault,** with no wrong answer: a move lapsed 16 times while it was advancing. The leader counted a move's timeout from the last step that it had *ordered*, and up to four are open at once.
Here each page was a row of 256 KB, which overfilled a sent log of 5 KB, so the next page waited about 250 ms for the target's checkpoint. Four took longer than the timeout of 1 s, and the source was ready for a fifth only for moments.
A step that the source or the target reports as finished now counts as progress too. A real cluster, with 60 s, would have needed steps of 15 s. Test: `a_move_lapses_only_once_its_open_steps_have_stopped_finishing`.
A story with slow disks was tried first. It told the two rules apart only between 65 and 70 ms a sync, so any change of the draws would have broken it.

**262000091 failed** with and without that fix, and gave no wrong answer. The check's reader was copying a snapshot of about 16,000 bulk rows, in the smallest pages, when the faults ended.
It took 802 more pages and most of the 30 s, with no refusal, and the fresh snapshot that is due next had got to page 225. So the check is at fault: it allows one limit for two snapshots of any size.
It already waits for the older one separately where a backlog has stages. It now counts the pages of bulk rows, as it does for moves: up to 50 ms each, for two snapshots.

## Five seeds of 0.3

| Seeds | Cause | Who was wrong |
|---|---|---|
| 320000425, 320000745 | a watch showed a row that had rotted along with its checksum | the check |
| 320001928 | steps of 85 ms, where the check allowed 50 | the check |
| 320001533 | slow steps, and moves that lapse. **It still fails** | both |
| 315000101 | the same, with records in place of bulk rows. It now passes by its draws, and **fails with `SIM_REDRAW=4`, 5 or 6** | the check, at least |

**The rotten row.** The guarantees assume that damage shows as a bad checksum or an older copy. The other checks avoid such a row by never reading it, but a watch of a whole tag does.
The watch does not stay wrong: every repair takes the replica out of its running phase or drops its core, and either ends its streams. The clients then ask for a fresh copy. Until something finds the row, the watch shows it, as a read would.
The check now allows that one value in place of the one that rotted, on calls that were open while their replica's store held it. Once that replica fetches state, not even an empty message may follow.
Test: `a_watch_that_shows_a_rotten_row…`.

**Slow steps.** Both seeds move bulk rows in pages of 512 bytes. In 320001928 the sent log holds 3.4 KB, so each page waits for the last, and the move made a steady 12 steps a second.
In 320001533 the inbox holds 560 bytes, so the trailing replicas ask for each page in turn, and take about 200 ms for it. In such seeds a step may now take four report intervals more. The number of steps is bounded as before.

**The lapses.** 320001533 has a move timeout of 0.5 s. Its target's active replica had finished the last step, and the other two were finishing one every 200 ms when the move lapsed. The fix for 240002058 counted only a partition's quickest replica, though the next step needs two.
The second replica's steps now count too. Test: `a_move_does_not_lapse_while_the_second_replica_catches_up`.

The move still lapsed with that fix, at 17.9 s and at 83 s. A source asks for no step while its sent log is over half full, and the load's loans fill this one of 64 KB. Freeing it takes the receivers' vouching, checkpoints and reports, which is about 0.5 s here.
The sent log itself waits 30 report intervals before it calls a receiver stalled. A real move waits 600, and this seed's waits 10. So the seed draws a timeout that a healthy cluster can miss, and demands some 1,600 steps in a row.

**Records.** 315000101 has no bulk rows, but a thousand requests a second, whose ended records move in pages of 1 KB. Each page also carries what was written since the last, which overfills a sent log of 3 KB, so the next waits for the target's checkpoints.
With `SIM_REDRAW=4` the moves advance steadily, and end after 193 steps and 62 s, where the check allows 30. With 5 they also lapse, by the same timeout of 0.5 s, and begin again with more records. The failure with 6 was not traced.

**Tried and undone.** Excusing one lapse, and resting the load for the next copy, let 320001533 pass. Counting the records' pages, with 30 report intervals after a page that overfills the sent log, let the first redraw pass, but not the other two.
An independent review, by a model, found neither as strict as before: one changes the load, and the other would pass a move that had become ten times slower. So both were taken out again.

**What is left.** A source that waits for room says nothing, so the leader cannot tell it from a dead one. It could say that it waits, for as long as no receiver is stalled, and the move would then not lapse. That needs a new kind of wish, and was not tried.

## A review of the checks that allow more

An independent review, by a model, narrowed three. The load rests for tiny chunks only while a replica that has fetched state does not serve, and not for any node.
It rests beside a change log of 12 to 40 KB only in seeds that write such values. A call that has rolled must keep the keys that its caller declared, where any keys had passed.
The bounds on slices and sent logs, and a backlog's stages, were left. Remnants have no bound in any seed, and only stories and unit tests check that the cache gives way.

## Fresh seeds of 0.3.0

Of 3,000 seeds from 340000000, on `e1b338ef`, five fail. None shows a wrong answer or a lost write in a cluster, and none is traced. Begin with the first, which may be a backup that cannot be restored.

| Seed | Its check |
|---|---|
| 340002708 | a restore to a backup's end is refused, since `progress/2` is missing. The backup was new, its target had been failing, and slots had begun to move to partition 2 |
| 340002853, 340002890 | fresh requests did not commit in time after the healing. All nodes served, and the sequencers called many keys backlogged. In the first, no replica had completed an epoch after 6777, and the head was 6856 |
| 340000797 | while all of partition 0 was down, 4 of 186 requests that did not name it had no outcome in time. That resembles H11 |
| 340000987 | a sequencer held 257,494 bytes of slices, where its share was 78,606 |

Later independent tests, by models, traced three of these. In 340002708 nothing could be restored yet, so by reading only the error's kind is wrong: `await_changes` accepts a progress that is still only in memory. 771000556, the one failure of 3,000 more seeds, has the same message.
340002853 and 340002890 are H95's starvation of wide reads, and other requests commit until the end.
