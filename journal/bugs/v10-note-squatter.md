# V10. Any local user could keep a sequencer from starting

**How it showed.** After a reboot, another user made an empty file with the name of the sequencer's note in `/dev/shm`. The sequencer refused to start (`tests/bugs/note_squatter.py`).

**Cause.** A note that is out of date is dangerous, so a process that could neither write nor remove the file stopped. It cannot simply ignore another user's file:
that may be the note of a run under that user, and would vouch for an old disk if the node ran under that user again.

**Fix.** The process leaves a mark beside the file, under a random name, and runs without a note. A note with a mark beside it does not count (`node/rollback_guard.rs`).

A user who fills `/dev/shm` leaves no room for a mark (`note_squatter_fills_shm.py`). The node then starts all the same, and [enrols](l10-vouched-copy.md) with its peers, which voids any note.
Only an operator's word could let it enrol without some of them, so it takes none from `recover`, and does not start with `--trust-disk`.

**Test.** The two scripts, which need two users, and `a_note_that_another_user_could_only_mark_as_void_does_not_count_for_its_owner`.

**Cost.** A local user can deprive a sequencer of its note, so that a restart needs recovery peers, as it does after a reboot. If `/dev/shm` is full too, an operator must remove that user's file before vouching for the node.
`disks_never_restored` still applies: it vouches for any disk that a stale note could.
