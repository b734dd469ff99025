# L11. `init` began a second history when every volume failed to mount

**Superseded** by [the pinned founding](../pinned-founding.md), which closes what remained.

**How it showed.** After a power cut no volume mounted. Each node said that its folder was empty, and suggested `lockstep init`, which founded the cluster again. What it then acknowledged was gone once the volumes
were back: a read found 100 payments of 120 (`init_without_volumes.py`). The guarantees admitted this, and two more exceptions with the same cause:

- An empty node waited if every other node had moved. That is [H18](h18-all-peers-moved.md).
- If a cluster was built again from its old file while a former process held one of its addresses, that process's group rejoined the former history.

**Cause.** Only the folders knew that the cluster had been founded. Without them, a cluster that had lost its volumes, one that was being built again and a new one all looked alike.

**Fix.** A cluster id is founded once. Before its core first runs, each node leaves a mark with the id and the founding number in `founded`, beside its cluster file. No node starts without that file, so
the marks are there whenever they are needed. An empty node that finds a mark takes no charter from a caller, and joins only that founding. One such node makes `init` refuse.

So a cluster is no longer built again from its old file: it needs a new id, and the handshake then refuses every former process, wherever it listens. To empty folders under the old id is only to lose disks, which heal.

| Option | Why not |
|---|---|
| the note in `/dev/shm` | volumes fail to mount after a reboot, which clears it |
| `init` writes the number into the cluster file | the command has one copy of the file at most, and the nodes read theirs |
| a node that cannot write its mark stops | a full or read-only system disk would stop a node whose data is sound |

**Tests.** `a_cluster_whose_volumes_all_fail_to_mount_after_a_reboot_is_not_founded_again` and the script fail without the marks. For the new id there is
`a_cluster_that_is_built_again_as_init_advises_ignores_a_former_process_at_its_addresses`. The older tests of founding now delete the marks, so they still show what the folders do alone.

**A hole in the fix.** Only the command looked at the other machines' marks. A caller who did without it, perhaps with a revoked token, could found the cluster through one new machine. A node's greeting now says whether
its machine remembers, and `a_new_machine_takes_no_charter_while_another_machine_remembers_the_founding` fails without that.

**Cost.** The nodes must be able to write in `founded`, which the systemd unit now allows. To begin anew takes a new id. A node's standing and its greeting each have one more field.

## What remains

A machine has no mark if it is new or reinstalled, or if its node could not write one, which it warns of. If that is so of every machine, and every folder is empty, each node reads the same bytes as before the first `init`.
That `init` had to succeed, so this one does. No protocol can tell them apart: only a record on some other machine could, and Lockstep has none.
The expected failure is `known_issue_l11_a_cluster_that_no_machine_remembers_is_not_founded_again`.

An operator who empties the folders, keeps the id and leaves a process running still sees that process's group catch up from it. That is no fault: it is the same run as the loss of those disks, which must heal.
No second history exists, so nothing is lost or mixed. `init` refuses, and says to change the id.
