# P30. An `up` that was killed as it started left nodes running

**Found by** an independent test of resizing and membership, by a model.

**How it showed.** After a SIGKILL in its first tens of milliseconds, some nodes lived on. The next `up` failed, since their folders were in use.

**Cause.** A node asked to die with its parent only once it had parsed its flags, and the parent could be dead by then.

**Fix.** `up` sets the signal between fork and exec, and checks that the parent still lives. The hidden flag `--die-with-parent` is gone.

**Where else.** A migration already started its nodes that way. Both use `platform/src/children.rs`.

**Test.** `killed_up_leaves_nodes.py`.

**Cost.** None.
