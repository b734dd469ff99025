# L48. Java and C# read a copy's rows, and then committed payments in the copy

**Found by** an independent test of the reworked doors, by a model. A strict read gave 100 coins after 110 were committed. Then 8 of 10 payments were *committed*, and the cluster had none.

**Cause.** A link outlives its connection, and reads carry no ticket. When the link's address passed to a copy, the pool dialled it with no probe, and the client took the copy's branch from that one answer.

**Fix.** Only a probe with witnesses leads a client to another branch. An answer or a watch's update from any other is dropped, the link ends, and the request is sent again under its id.
A copy also says `history_changed` to a client that has seen more than it has. That refusal now counts only over a link whose probe began after the request did.
A proxy does this checking itself. Nodes of 0.3.0 name no branch in their description, so against them the fault remains.

**Tests.** `thin_client_reads_a_copy.py`, and its case `busy`.

**Cost.** One probe and one repeat after each new branch.
