# R45. An export took its rows from a copy of the cluster

- **Found by** an independent test of the clients, by a model.
- **How it showed.** A replica was down, and its address led to a drill's copy with an unchanged cluster file, whose epochs were ahead. `lockstep export` exited 0 with the drill's rows. 0.2.0 failed those exports.
- **Cause.** Any snapshot was taken if it was late enough. The change logs were then checked against the oldest snapshot's history, so the copy vouched for itself.
- **Fix.** A snapshot must be on a branch that some sequencer names in its status. If it is not, the statuses are read again, and then another replica is asked. If no sequencer names a branch, or the replica names none, it is believed as before.
- **Dropped on paper.** Presenting the snapshot's mark to a sequencer would count as a refusal for a changed history, and alarm the operator.
- **Elsewhere.** `explain` believed the first replica that answered too. Both now ask [the client's witnesses](l27-writes-to-another-cluster.md#clients-wait-for-a-majority), and the test covers both.
- **Test.** `export_reads_unchanged_copy`, which was clear five times of five. Exports were also run by hand after a restart, a change of lanes, a restore, a move and an upgrade, and from a cluster of 0.2.0.
- **Cost.** One more round of statuses for each snapshot on an unknown branch.
