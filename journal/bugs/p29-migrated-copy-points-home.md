# P29. A migrated copy kept the original's addresses of replaced nodes

**Found by** an independent test of the operator's commands, by a model.

**How it showed.** Format 13's folders got a cluster file with new addresses for all nodes, and were migrated. A replaced replica then listened, and was named to clients, at its address in the original.

**Cause.** The migration kept the remembered addresses whatever the file said, and recorded the new file as the one that the folder had always run with.

**Fix.** Each host says whether its nodes have moved, and the file overrides the remembered addresses if some have and none has stayed. Format 14 records a folder's addresses.
For earlier formats the evidence is a sequencer's note in shared memory, or that a replaced node's machine has the file's address and lacks the remembered one.

It is only partly fixed. A copy on the original's machines, after a reboot, has neither sign. Its folders and file are then the same as those of a cluster that was planned on the new ports and later had the node replaced,
and that one must keep the address. The command prints each address that it keeps against the file. Also, if `seq-0-0` was replaced, a host without evidence of its own looks for the meeting at the original's address, and times out.

**Tests.** `tests/bugs/cases/migrated_copy_points_home.py` covers the notes. With `CASE=rebooted` it shows what remains. No test moves a copy to another machine, or one of format 14.

**Cost.** None.
