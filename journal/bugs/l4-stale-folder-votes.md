# L4. A stale folder voted

**How it showed.** A sequencer ran for a while on an empty folder, and acknowledged 20 payments with one peer while the other was down. It then returned to its
first folder while the peer that knew was away, and a read found 1 payment of 21. Either the note left on the first machine vouched for that folder
(`name_moved_and_back.py`), or `disks_never_restored` did (`volume_not_mounted.py`). `recover` and `--trust-disk` did the same.

**Cause.** [The rule](../lost-data.md) was right: a log must have seen all that its name has done. But only `lockstep replace` recorded that a name had moved.
Nothing on the first machine changes while its name is elsewhere, so no check on that machine can find out.

**Fix.** The peers remember. A member that needs its peers to rejoin first raises its *enrolment*, and peers that meet every majority store it before the member
votes or acknowledges. Every message of consensus carries the sender's roster of enrolments. One from an earlier enrolment is ignored, and a member that hears of a later
enrolment of its own name goes back to recovering. `consensus/src/trust.rs` has the rules.

| Choice | Why |
|---|---|
| in the log, and not a new incarnation in the handshake | an incarnation stops the old folder for good, and an empty folder would claim one before it could know whether its group is able to take it. The model check runs this code |
| a serial, raised at every recovery through the peers | a name can also move to a *copy* of its folder, and the note left behind is then just as wrong |
| a log number, raised only for a log that is not trusted | two folders can reach the same serial, if the first stopped before its peers had stored it |
| a member syncs its enrolment before it sends it | otherwise a second power cut, during recovery, would leave good logs that `recover` refuses |
| enrol only once the peers can give a bound | a majority on empty folders must not outdate the real ones |
| an outdated log answers probes, as an old copy does | if it counted as lost, a power cut with all three machines back would need an operator |
| a lane's fence enrols its asker in the epoch record | that member rejoins while a peer is away, and the peer must learn of it together with the generation |

**Tests.** The model check and the simulator were given the moves first. On the old code the search lost an entry in 12 steps through the note and in 14 through
the setting, and four stories of `sim/tests/replacing.rs` failed: the note, the setting, `recover` and `--trust-disk`. The search still demands those losses
with enrolment taken away. Half of the incidents `replace_and_return` now move a name with no command. The golden script is `outdated_folder`.

Enrolment also stops the losses that the search finds without incarnations and without a learner's nonce, so those two negative tests now take enrolment away as well.

**A hole in the first fix.** `--trust-disk` overrode a missed serial, so that it would work on a backup. The simulator then lost committed epochs: a name moved away, ran on a backup of its
first folder, and returned to that folder, for which the operator truthfully vouched. The model check had left out the flag wherever a name moved to a copy, and finds the loss in 11 steps with it.
A backup cannot be told from such an original, so the flag no longer overrides any enrolment. The tests are that search, the story `a_folder_whose_copy_has_taken_part_does_not_vote_with_trust_disk`
and `trusted_original.py`. The simulator's operator now vouches for the original of any copy. The cost: a backup from before its node last rejoined needs `replace --adopt-log` before `--trust-disk`.

**Cost.** Recovery through the peers takes two more syncs, and one more round trip for an empty disk. A message of consensus is about 10 bytes longer, and an epoch 3 bytes a lane.
A note no longer lets a copy of the disk vote if the name has enrolled another log since that copy: such a disk needs its peers, or in a lane the epoch log.

**What remains.** A machine that is restored with its memory leaves no trace anywhere, and promise 7 still excludes it. If a lane's member returns to a stale folder
and note while a second member of that lane has lost its disk and not yet caught up, the two may both be unaware. That is a majority without its disks.

Two more holes were found later, and [their fix](l10-vouched-copy.md) replaced the serial and the log number by one number.
