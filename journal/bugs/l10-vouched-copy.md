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

**The count can outdate the wrong folder.** An outdated original that starts on its old machine, with its old note, counts a resumption before it hears that it is outdated. The peers store that, and the newer folder is then behind too.
It catches up unaided if all its peers run. Beside a dead one it needs `--adopt-log`, where `--trust-disk` or `recover` was enough. Nothing is lost. The expected failure is `known_issue_l10_…` in `replacing.rs`.
Counting only the resumptions of the latest enrolment would avoid it. But by reading, a copy that had stopped while it enrolled would then outrank an original that has gone on. That was not tried.

## What no protocol can fix

Take sequencers A, B and C, and two histories:

1. All stop at one moment. C is gone for good, and A and B start again.
2. All stop at that moment. A copy of A starts with C, on an operator's word, and they acknowledge a trade. Both stop, and the original A and B start again.

The word exists so that the copy and C can serve without B. The disks and notes of A and B are then the same in both histories, and nobody else runs. In the first they must serve: unaided if
their machines have not rebooted, and otherwise on the same word. So they serve in the second, without the trade. A peer that was away must therefore hear of the enrolment, or the operator must discard the original.
`trusted_copy_unseen.py` is the expected failure, and the search `an_original_must_be_discarded_if_its_copy_has_enrolled_without_a_peer` finds the same loss.

The same goes for a copy that takes over under the note while B is away. A restarted majority must serve without B, so the disks and notes of A and B are again the same in both histories,
once A's machine has rebooted.

Replicas need no such rule. They do not vote, and any stored checkpoint is a true state of the one log, from which a replica replays or fetches.
