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

**Second try.** A log that had lost a new term as well as the count was still marked. That took a disk that hung through an election and the next start.
Ignoring the term is not safe: a real copy from before a vote would lose its mark, and could vote twice on an operator's word.

So the note holds only the synced term. No vote, acknowledgement or answer to a probe leaves before that sync. A bound rests on the term in which the member took it, so the note keeps that term too.
`recover_counts_a_sequencer_whose_disk_hung_through_an_election_and_a_start` shows it.

**Cost.** None.
