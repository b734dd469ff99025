# H78. One cut link made changes of the configuration fail

**Found by** an independent test of the core, by a model. 0.2.0 has it too.

**How it showed.** A sequencer that could not reach the epoch leader served writes. But no reader could begin the feed there, and `backup --to` ended unknown whenever it chose that sequencer.

**Cause.** A change went only straight to the leader.

**Fix.** Each repeat also goes to the next member of the epoch log, which passes it to the leader that it follows. No message has changed: a member of 0.2.0 drops it, and the next is tried.
Passing on by any sequencer was dropped, since their ideas of the leader can form a circle. Raft's cannot.

**Where else.** Replicas' wishes, which drive moves and resizes, had the same single path. They now go through a member while the link is known to be cut. That part has no test.
A request for a fence still goes straight, since the leader takes its sender for the asker.

**Test.** `cut_link_blocks_configuration.py`.

**Cost.** One more message for each repeat.
