# L10. A copy that was vouched for left its original free to vote

**How it showed.** A copy of a sequencer's folder started with `--trust-disk`, and acknowledged 20 payments with one peer. The name then returned to the original while that peer was away.
With the flag, a read found 1 payment of 21 (`trusted_copy.py`). With only the note that the first machine had kept, the log forked (`trusted_copy_no_flag.py`).

**Cause.** [Enrolment](l4-stale-folder-votes.md) was a step of recovery through the peers, and an operator's word skipped that recovery. So did `recover` and `disks_never_restored`.
Enrolment had a second hole, part of [L9](l9-narrow-second-histories.md): a folder writes its new number before it tells its peers, so one that stopped in between had the number that its backup took next.

**Fix.** One rule: a start that the note does not prove to go on with the last run enrols, and then outranks every other folder of its name.

- An operator's word no longer replaces recovery. It supplies the bound, and lets a round end with a majority once it has timed out. So a vouched folder hears of a later enrolment before it votes, and makes its own.
- A member raises its number twice, with a round after each. A folder that stopped midway is at most one ahead of its peers, and the next to enrol ends two ahead.
- That made the *log number* unnecessary, so an enrolment is now one number. A note speaks only to a log that took part under the note's own enrolment.

The model check broke the first version, in which any peer counted towards that majority: an outdated folder raised its number beside an empty peer, until a third took it for the latest. Only intact logs count now.

A random lot beside the number was rejected. It shows a tie but not the winner, so a dead folder's late probe would have outdated the living one.

**Tests.** The cases went into the model check and the simulator first. The operator there now vouches for a copy too, and moves names to copies under the setting. On the old code the search
`a_copy_that_runs_on_an_operators_word_outdates_its_original` lost an entry, and three stories of `sim/tests/replacing.rs` forked the epoch log: the flag, the setting, and the interrupted original.
The search still demands a loss without enrolment, and another without the second raise.

**Cost.** Recovery through the peers takes one more round trip and two more syncs. On an operator's word a sequencer needs a majority with its data to run, and waits 1.5 s for a silent peer, where it voted at once.
A backup from before its node last enrolled cannot use the note, and needs its peers. Logs, notes and messages of consensus have a new format.

## A copy under the same note

A copy that took over with no reboot did not enrol, because the note proves that it holds all that was promised. Its original could then vote on an operator's word, though both peers had known the copy:
`trusted_original_same_note.py` found 2 payments of 21.

Enrolling there would make a restarted majority wait for its dead member. To raise the enrolment without the peers would let a folder that nobody hears outrank one that has enrolled. So the roster has a second number for each
member, which counts its *resumptions* under the note. A folder that is behind in either number is outdated. The note gets the count first, then the disk, then the peers.

The tests are the story `a_copy_that_takes_over_under_the_same_note_outdates_its_original`, and the search `a_copy_that_takes_over_under_the_same_guard_outdates_its_original`, which demands a loss without the count.
Seeds draw the swap too. It costs five numbers in each message of consensus, and one sync on each member after a restart. A backup from before its node's last restart now needs `--adopt-log` beside `--trust-disk`.

### The count outdated the wrong folder

An outdated original that started on its old machine, with its old note, counted a resumption before it heard that it was outdated. The peers kept the highest count, whatever its enrolment, so the newer folder
was then behind too. Beside a dead peer it needed `--adopt-log`, where `--trust-disk` or `recover` had been enough.

A roster now drops a count once it knows of both raises of a later enrolment, or of a later fence. To drop it after one raise would lose writes: a copy that stopped before any peer had stored its number would outrank
an original that has gone on. The second raise follows a round in which the peers stored the first, and told the folder what they had counted.

The story `a_start_on_an_outdated_folder_does_not_outdate_the_newer_one` fails without the fix, and `an_original_that_goes_on_outdates_a_copy_that_stopped_while_it_enrolled` fails if one raise is enough. The fix costs nothing.

## What no protocol can fix

**Superseded by [registrars](../registrars.md).** The proof holds, but needs the zone's replicas to be copied too. With one folder copied, nothing is lost any more.

No protocol keeps all three of these:

1. **Recovery.** After a power cut in which one zone is lost for good, the other two can serve again, on an operator's word if need be.
2. **Restart.** If every process is killed, any two zones serve again unaided.
3. **Durability.** An acknowledged write is never lost while a majority keeps its disks.

Take zones A, B and C, with all their nodes, and a protocol that keeps 1 and 2. At one moment every process is killed. Call the disks and notes of that moment A0, B0 and C0.

| Run | What follows | So |
|---|---|---|
| R1 | A and C reboot, and B is lost. The operator gives the word | by 1, they serve, and acknowledge a write |
| R2 | as R1, but A starts on a copy of A0, on other machines. B is only stopped | A and C read the same bytes and hear the same as in R1, so they acknowledge the write |
| R3 | A0 and B0 start, and C stays away | by 2, they serve, without that write |
| R4 | R2, and then A's copy and C stop, and A0 and B0 start | nothing has written to A0 or B0, so they serve as in R3 |

In R4 a read misses an acknowledged write, though B and C have their disks. That breaks 3. The proof grants the protocol every node of a zone, so replicas and other lanes cannot be witnesses.
It needs only that a copy can equal its original, as a snapshot of a volume does. An inode number would catch `cp`, and leave the bug.

If the word is given for the original, 1 stands in for 2. The copy then takes over under the note while B is away, which A and C must allow by 2, and A0 and B0 start after a power cut, as in R3 with the word.

**Could availability pay instead?** Only by giving up 1 or 2. To refuse the word while a peer is away gives up 1, and a cluster that loses one machine in a power cut would then have lost all its data.
To give up 2 gains nothing, since A0 and B0 would get the word too. What is left is to refuse the word unless the loss is accepted, and that is the rule: `recover` and `--trust-disk` need `--accept-data-loss`,
and `disks_never_restored` is off by default. With no word, the search `a_name_that_moves_and_returns_is_not_vouched_for_by_the_guard_that_it_left` finds no loss.
`recover` did not name this risk when it asked, and now does.

`trusted_copy_unseen.py` is the expected failure, and the search `an_original_must_be_discarded_if_its_copy_has_enrolled_without_a_peer` finds the same loss.

Replicas need no such rule. They do not vote, and any stored checkpoint is a true state of the one log, from which a replica replays or fetches.
