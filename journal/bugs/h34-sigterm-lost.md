# H34. A node forgot a SIGTERM during a change of lanes

**Found by** an independent test of upgrades, by a model.

**How it showed.** The node logged "draining", restarted for the new era, and served on.

**Cause.** A signal became a command for the core, and the restart dropped the core with its queue.

**Fix.** The handler also sets a flag (`node/stop_signals.rs`). The node stores the era, and then exits if the flag is set. A signal after that check ends the process at once.
Blocking the signals across the restart was dropped, since another thread would still take them.

**Where else.** Every restart passes that one check: that of a replica, of a waiting node, and of a sequencer that takes up its claim. SIGINT is covered too.

**Test.** `sigterm_lost_in_lane_change.py`.

**Cost.** A dependency, `signal-hook`.
