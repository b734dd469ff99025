# H107. An emptied replacement never caught up if its siblings had been replaced too

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The node listened at the first address in its cluster file, and said for ever that no node of its group had a folder, beside two siblings that served.

**Cause.** It recalled its claim only if it could not listen, or if a sibling told it of that claim. But it dialled its siblings' former addresses, and they dialled its new one. The sequencers that did answer knew the claim, and were not heeded.

**Fix.** After 2 s without a sibling, a claim from any peer counts as a sibling's would. The node recalls it, and restarts at that address.
Asking at every start of an empty folder was dropped: it delays each new node by 2 s, and learns nothing if the peers start later.

**Test.** `emptied_after_group_replaced`, for a partition and for a lane. Both fail on 0.3.0.

**Cost.** An emptied machine that really has been replaced exits even while its group is down, where it used to wait.
