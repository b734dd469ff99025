# H75. After running as root, a sequencer kept no note

**Found by** an independent test of the operator's tools, by a model. After `replace` as root and the hand-over, a mere restart of that process beside a dead peer stopped the cluster.

**Cause.** The note in `/dev/shm` stayed root's until the machine rebooted. The nodes' user could only mark it as void.

**Fix.** A process that finds the place taken keeps its note under a name of its user's. Every process voids all such notes but its own, so none is left to go stale. 0.2.0 would not, so notes move only once format 18 has been promised. In an upgraded cluster, a new node does that a few seconds after it has joined.

**Not taken:** having root delete its note as it stops. That fails after a kill.

**Tests.** `handover_from_root.py:note`, which shows without the fix, and `a_note_moves_while_its_place_is_taken…`.

**A regression,** found by an independent test of the fix, by a model. Any file whose name began like another user's note was voided. If the name left no room for a mark, the node lost its own note (`long_name_beside_note.py`).
Only names that a user's id can give count now.
