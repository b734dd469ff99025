# H36. A change of lanes lost `--trust-disk`, and a restarted sequencer's note

**Found by** an independent test of changes of lanes, by a model.

**How it showed.** After any change of lanes, the runbook's last resort for a lost majority did not bring the cluster back. And a sequencer whose process restarted during the stop
counted as rebooted, so that one dead peer stopped every write.

**Cause.** An empty folder begins in the first era, and restarts when it hears of a later one. That restart dropped the flag. By then the flag had marked the empty log as intact, so the folder
founded the new era's logs, which were then outdated and not lost. A founder's note was left only by a sequencer that voted, which a restarted one cannot do once its peers have left the era.

**Fix.** `--trust-disk` and `--adopt-log` pass over a restart until the sequencer has voted. A log that only the flag made intact founds nothing.
A valid note of the era just before is as good as a vote (`node/founders_note.rs`).

That alone would be unsafe. A name can move to another machine with no command, and the first machine's note would then tie with the second's. So a founder's count of resumptions begins at a number that
grows with its last enrolment. The simulator restarts all nodes at once with plain founders' notes, so only a unit test covers that order.

**Where else.** A joining sequencer that restarted during the stop had the same flaw. It keeps a note while it waits. A replica's `--trust-disk` passes over the restart too.

**Tests.** `trust_disk_lost_at_era.py`, `restart_in_stop_waits.py` and `joiner_restarts_in_stop.py`.

**Cost.** No format changes. A lane that has been fenced over 2,047 times in one era needs all three members to begin the next.
