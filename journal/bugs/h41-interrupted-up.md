# H41. An interrupted `up --port`, and then another port, left a cluster that never served

**Found by** an independent test of the operator's commands, by a model.

**How it showed.** The nodes took each other for copies.

**Cause.** A folder notes a move when its node starts. Some had then moved twice, and the others once.

**Fix.** Before `up` changes the addresses, it has every folder take in the cluster file that is about to be replaced.

**Where else.** A move by hand has no one program that sees all folders. Its guide says to start every node at the new addresses.

**Test.** `interrupted_up_splits_folders.py`.

**Cost.** None. Folders that 0.2.0 has split already are not mended.
