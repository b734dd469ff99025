# Rolling upgrades

Since format 19, [an upgrade is a change of era](one-protocol.md). The promise described here remains.

**Problem.** Every change of format needed a stop. Worse, an old build that meets data of a newer format takes it for damage, and sets it aside.

**Choice.** One format number in the configuration, raised in two steps. Each node first stamps its identity file and refuses older peers. Then the configuration changes.

| Option | Why not |
|---|---|
| Stamp a folder when its node sees the change | A lane's entry of the new format can reach a follower's disk before the epoch that announces it |
| Nodes report their formats to the epoch leader, which checks them | Replicas do not talk to it, and a report is no promise: the node could go back a moment later |
| A format in every task | It costs each trade bytes. One epoch in the checkpoint's summary says the same, since a folder must settle before the next upgrade |

A node that lost its folder after its promise could still start the old build. Its peers refuse it, and its core would stop at the first configuration of the new format.

**A trap that was found on the way.** A genesis without a configuration meant "that of a new cluster", whose format was the running build's newest. A new build would have
given an old cluster's first epochs the new behaviour. So the genesis now names its format. Log segments and empty folders likewise took the build's newest number, which would have barred going back.

**What the tests do not show.** No real second format exists. The stand-in changes an outcome, which is stored and hashed, and the greeting. It adds no variant to the log.
Reconnaissance runs by the build's newest format, which is safe because its result is only a guess.
