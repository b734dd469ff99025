# R71. Java and C# counted one stranger twice, and said `history_changed`

**Found by** an independent test of the reworked doors, by a model, before any release had the fault. The endpoint was `localhost:PORT`, that sequencer's address passed to another cluster, and the other two paused for 3 s.

**Cause.** Two strangers mean a successor. The clients told strangers apart by name and address, and two addresses led to one node.

**Fix.** They count names.

**Tests.** `thin_client_counts_one_stranger_twice.py`.

**Cost.** None.
