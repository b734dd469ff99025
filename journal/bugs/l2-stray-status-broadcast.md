# L2. One stray status broadcast lost a partition

**How it showed.** A cluster was built again from its old cluster file, and a frozen sequencer of the former one woke for two seconds. From then on the logs were trimmed ahead
of the checkpoints, and a plain restart lost the partition.

**Cause.** The handshake compared only the cluster file's id, so the two clusters were one to it. The epoch leader keeps the highest epoch that a lane has released,
which is right within one history. Any other message could have done harm too, so the fix is not in that one.

`lockstep recover` had the same blindness. It compares positions, and took a former cluster's longer log for the best one of a majority.

**Fix.** Every founding has a random number (see [L1](l1-second-history.md)), which the handshake states. A peer with another number is not heard, and both sides say why
in their logs and their status. The rollback guard's note names the number too. `recover` and `replace` refuse to judge nodes of several foundings. A node on an empty folder takes
a number only if some node at an address in its cluster file has that number too, so that a stray process does not capture it. It once also believed any peer that `replace` had moved,
and two such strays made a new cluster's sequencer serve the former history. A moved peer's word is now [never enough](l9-narrow-second-histories.md).

Within one founding, `recover` still compares positions. Two logs that agree in term and index differ only after an operator has vouched for an old disk, and a node that meets both
stops with a fork.

**Tests.** `a_node_of_a_former_founding_is_refused_by_its_peers_and_by_recover` on real processes, `a_peer_of_another_founding_is_not_heard_and_both_know_why` in the transport, and
`a_note_of_another_founding_does_not_condemn_the_disk`.
For capture, `former_replacements_do_not_capture_the_empty_folders_of_a_new_cluster`. The scripts are `stray_status_broadcast`, which now founds its second cluster with `init`, and `recover_mixes_histories`.

**Cost.** The hello grows by nine bytes. An empty node whose siblings have both moved waits while all nodes that have not moved are down.
