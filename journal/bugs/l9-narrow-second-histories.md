# L9. Three narrow ways to a second history, or to a stale vote

**A revoked root token founded a lane again.** An empty node knows of no revocation, and took a caller's charter once it had found its own group and one other empty. With a lane and its first partition
unmounted, that passed. A node now takes a caller's charter only once it has found every other node empty. Only the first node has to reach them all: the others call on it first, and take the charter from it.
The test is `a_lane_that_is_emptied_with_its_first_partition_takes_no_charter`. If every folder is empty, [the machines remember](l11-init-without-volumes.md) the history.

**Strays captured an empty node.** A caller from an unlisted address was believed if its news said that every other node had moved. A former cluster's processes can say just that, and a new cluster's
first node cannot tell them from its own peers. The exception is gone: an empty node joins only a history that runs at an address in its cluster file.
The test is `an_empty_folder_does_not_join_nodes_that_have_all_moved_until_its_cluster_file_lists_one`.

**An original that stopped while it enrolled had the same number as its backup,** and voted on an operator's word. [The fix of L10](l10-vouched-copy.md) closes that.
The tests are the story `a_backup_outdates_an_original_that_stopped_while_it_enrolled` and the search `a_folder_that_stopped_while_it_enrolled_is_outdated_by_its_twin`.

A lane's member that had asked for a fence also warned that its name had rejoined elsewhere. It now says that the fence was granted.

**Cost.** For `init`, the first sequencer must reach every node's peer port. If `replace` has moved every other node and the last one then loses its disk, it waits, and says so, until its cluster file has a present address. That became [H18](h18-all-peers-moved.md).
