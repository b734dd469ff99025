# R68. A Python watch that had fallen behind never said `stale` in an outage

**Found by** an independent test of the clients, by a model. Ann had 8 coins, and her watch showed 3 for as long as no sequencer could be reached.

**Cause.** The hub told its watches of lost contact only when a call ended. A watch that is 256 KiB behind leaves the hub until its reader has caught up, so it missed that moment.

**Fix.** The hub tells them in every round that ends without a call, as in Go and TypeScript.

**Tests.** `python_watch_never_says_stale.py`.

**Cost.** None.
