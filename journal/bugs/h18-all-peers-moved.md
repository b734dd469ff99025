# H18. An empty node waited if every other node had moved

**Superseded** by [the pinned founding](../pinned-founding.md), which closes what remained.

**How it showed.** `replace` had moved every other node, and the last one lost its disk. Its peers called it, but it waited until its cluster file listed one of their addresses. An empty disk must heal unaided.

**Cause.** [The fix of L9](l9-narrow-second-histories.md). An empty node could not tell those callers from the strays of a former cluster, so it believed only nodes at listed addresses.

**Fix.** The machine now [remembers its founding](l11-init-without-volumes.md) beside the cluster file, and an empty node believes any caller of that founding.

**Test.** `an_empty_folder_heals_though_every_other_node_has_moved`, which fails without the mark. The costs are L11's.

## What remains

A machine that was reinstalled too, and given the old cluster file, still waits. It has the same files, and hears the same calls, as the first node of a second cluster with that id whose predecessor's nodes have all moved and still run.
That node must not serve the former history. To believe such callers was the rule once, and L9 is how it failed.
The expected failure is `known_issue_h18_a_reinstalled_machine_heals_though_every_other_node_has_moved`.
