# P49. A refused `finalise` took away the way back

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** While a partition was retiring, every node promised format 19, and then the cluster refused the pause. The old program no longer started.

**Cause.** The command judged by the nodes' reports, which show only moves and joining nodes.

**Fix.** Before any promise it reads the configuration itself, in either format, and refuses any move, standby partition, change of lanes or running resize.
It also waits up to ten seconds until two replicas of each partition serve and can store, since the cluster would otherwise drop the pause.

**Test.** `finalise_during_shrink`, which fails on 0.3.0.

**Cost.** After a resize that was killed, the command waits 4 s to see that it is dead.

**What remains.** A resize or a fault that begins between the check and the pause still leaves promises behind. 0.2.1 begins no pause without them, and has no call that takes one back.
