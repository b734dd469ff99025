# P29. A migrated copy kept the original's addresses of replaced nodes

**Found by** an independent test of the operator's commands, by a model.

**How it showed.** Format 13's folders got a cluster file with new addresses for all nodes, and were migrated. A replaced replica then listened, and was named to clients, at its address in the original.

**Cause.** The migration kept the remembered addresses whatever the file said, and recorded the new file as the one that the folder had always run with.

**Fix.** Each host says whether its nodes have moved, and the file overrides the remembered addresses if some have and none has stayed. Format 14 records a folder's addresses.
For earlier formats the evidence is a sequencer's note in shared memory, or that a replaced node's machine has the file's address and lacks the remembered one.

A copy on the original's machines, after a reboot, has neither sign. Its folders and file are the same as those of a cluster that was planned on the new ports and later had the node replaced on its own machine.
But the file's ports suit both, so the node gets them if they are free. If they are not, the command prints the address that it keeps.
If `seq-0-0` was replaced, a host without evidence of its own still looks for the meeting at the remembered address. If other hosts have evidence, it times out, and nothing is changed.

**Tests.** `tests/bugs/cases/migrated_copy_points_home.py` covers the notes. With `CASE=rebooted` it has none. No test moves a copy to another machine, or one of format 14.

**Cost.** After a reboot, an original's node that was replaced on its own machine goes back to the ports of its cluster file.
