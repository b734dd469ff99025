# H59. A sequencer that was killed twice took its own log for outdated

**Found by** tracing the simulator's failing seeds: 61011499 of 0.2.0, "`recover` does not end the wait".

**How it showed.** Two of three sequencers had sound disks, yet `recover` found no majority, and listed one of them as lost. Nothing was lost, but the cluster stayed down. This has been shown in the simulator only.

**Cause.** A start under the machine's note counts a [resumption](l10-vouched-copy.md), first in the note and then on the disk. The disk hung, and the process was killed in between.
The next process found the note's count ahead of the disk's, concluded that its name had run on another folder, and marked its log as outdated. That mark goes once the member votes again.
Here its machine rebooted first, beside a peer that had lost its data.

**Fix.** The note's count alone does not outdate a log that has the note's enrolment, term and last entry. Such a log is as good as a copy of the folder that last ran under the note, and such a copy may already take over.
The log takes the note's count before it adds one, so no two folders share a count.

A second count in the note, of what the disk has stored, would be exact. It was not tried, since it changes the formats of the note and of a message.
A note that a peer returns must already match the log's count, and an enrolment is written to the disk before anyone hears of it.

**Test.** `recover_counts_a_sequencer_that_was_killed_before_it_had_stored_its_last_start`, in `crates/sim/tests/restarts.rs`. The model check of recovery runs the changed rule, and is itself unchanged.

**What remains.** A log that lost a new term as well as the count is still marked. That takes a disk that hangs through an election and the next start, and then a reboot beside a dead peer.
`known_issue_h59_…` in the same file shows it.

Ignoring the term is not safe: a real copy from before a vote would lose its mark, and could vote twice on an operator's word. The note could hold only the term that is synced, since no vote leaves before that.
But it must still keep a bound that the member has just been given, and a note that is handed to a peer. That changes what the note promises, and was not built.

**Cost.** None.

**A try that is not in this release.** The note held the synced term, or the term in which the member had last taken a bound, if that was later.
The expected failure then passed, with the rest of `restarts.rs`. The simulator's seeds and the tests of consensus were not run in time.
