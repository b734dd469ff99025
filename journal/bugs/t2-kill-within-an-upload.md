# T2. Two tests failed by chance

**Found by** `make test`, once each.

**`no_damaged_missing_or_foreign_object_goes_unnoticed`** saw a restore end at epoch 111, where the whole backup had reached 115. The rows were the same.
The test kills a cluster whose backup is running, and then removes each object in turn. An upload stores a copy of its progress, and then the progress. After a kill between the two, the copy alone tells of the last epochs,
which were never confirmed. Without it, the target is exactly what a kill a moment earlier leaves. The test did not name the object, but an independent check, by a model, reproduced it so three times.
The test now fills its backup again until the kill has fallen between uploads, which it tells by the files' times. Its demands are the same.
That check found the test wrong, but its replacement narrower: it no longer meets a damaged copy of a cut upload, which a restore could notice and does not. That is part of [R46](r46-lost-copy-shortens-restore.md).

**`a_node_that_was_refused_while_its_port_was_closed_is_taken_back`** found its port taken. It had let go of the port, while other tests choose theirs at random from the same range. It now keeps the port bound, and listens later.
