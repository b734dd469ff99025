# R70. A reader of the feed made an idle proxy say `history_changed` to every caller

**Found by** an independent test of the reworked doors, by a model, before any release had the fault. A dead sequencer's address led to a copy of the cluster, and the reader named that sequencer.

**Cause.** Since R56's fix the proxy takes the mark from each response that it passes on. No witness had checked a node that the caller named, and a copy accepts any mark from before it was made.

**Fix.** A named node's mark of another branch counts only if the other sequencers do not outvote that sequencer, or for a replica, if most of them are on that branch. Otherwise the call fails, and its caller tries another node.

**Tests.** `proxy_takes_a_copys_mark.py`.

**Cost.** A status or two after each new branch.
