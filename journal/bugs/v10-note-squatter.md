# V10. Any local user could keep a sequencer from starting

**How it showed.** After a reboot, another user made an empty file with the name of the sequencer's note in `/dev/shm`. The sequencer refused to start (`tests/bugs/note_squatter.py`).

**Cause.** A note that is out of date is dangerous, so a process that could neither write nor remove the file stopped. It cannot simply ignore another user's file:
that may be the note of a run under that user, and would vouch for an old disk if the node ran under that user again.

**Fix.** The process leaves a mark beside the file, under a random name, and runs without a note. A note with a mark beside it does not count (`node/rollback_guard.rs`).

**Test.** The script, which needs two users, and `a_note_that_another_user_could_only_mark_as_void_does_not_count_for_its_owner`.

**Cost.** A local user can deprive a sequencer of its note, so that a restart needs recovery peers, as it does after a reboot. A user who fills `/dev/shm` with files, so that no
mark fits, can still block a start (`tests/bugs/note_squatter_fills_shm.py`, expected to fail). Starting without the mark could lose writes,
since the file cannot be told from the note of a run under that user.
