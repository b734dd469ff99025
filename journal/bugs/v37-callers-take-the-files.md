# V37. Idle connections stopped packed replicas

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With ten replicas in a process and a limit of 2,048 files, connections without a token stopped a third of the replicas, at times all three of a partition. Ordinary clients did it too.

**Cause.** There were three. Each replica gave its clients half of the *process's* limit. Its peer port had places for unknown callers that heeded no limit. And a failed open counted as a failed disk.

**Fix.** `platform/open_files.rs` divides the limit between the process's nodes. Of a node's share, clients get half, and unknown callers on the peer port an eighth. Memory was already divided.
Stores and logs open every file through `storage/descriptors.rs`, which waits for a descriptor, and logs an error every ten seconds.

One pool for all the replicas' clients was not built: one replica's callers could then shut out the others'. Nor was a restart of the core after `EMFILE`: it needs more files than the open that failed.

**Tests.** `packed_replicas_share_files`, in both cases, and `out_of_files`, which takes every descriptor from five of six nodes for a while. On 0.3.0 all five stop.

**Cost.** A packed replica takes fewer clients: with twenty in a process and the shipped unit's limit, 26,214. A node whose own files do not fit its limit waits, where it used to exit.
