# H102. Beside two lanes that are cut apart, reads, watches and sent calls wait

**Open.** Found by an independent test of reads and watches, by a model. The guarantees say that every partition then serves through a third lane. Both causes come from reading, and neither fix was tried.

**A fee wallet** (`watch_beside_cut_lanes.py`). The epoch leader hears nothing of the other lane, and calls its partitions absent. They are then in a quiet spell, with no reads or changes for watches, until a transaction other than a deposit names them.
The wallet's sum waits for that, so its key counts as stuck, and gateways refuse the very read that would end the spell. A replica that is in touch could have an empty transaction ordered, or the third lane could relay what it hears.

**Sent calls** (`sent_calls_beside_cut_lanes.py`). 18 and 20 of 150 had not run after 30 s, and `timers --failing` listed 12. Only the leader of a queue's lane sweeps it, through its own gateway, which refuses the other lane's partitions.
It could hand such a call to a third lane, as a client would. All ran once the cut had healed.
