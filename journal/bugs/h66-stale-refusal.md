# H66. A stale refusal blocked every `replace`

**Found by** an independent test of the operator's commands, by a model.

**How it showed.** After some 65 to 95 replacements, a sound node said for good that a peer refused it. `replace` of any other node then failed with "may run on a copy of a folder".

**Cause.** A new machine can refuse a sound caller, probably because it has yet to hear where that one is. If it then dials the caller, its acceptance and its refusal travel on two connections, and the refusal can arrive last.
The caller has a working connection, so it never called again.

**Fix.** A refusal does not count if the same process has dialled this node, since it has then found the node at its address. A refused node calls again whenever it is left with no connection to that peer.
`replace` fails only on refusals that it still sees after 5 s.

**Where else.** The same record hides a node from clients and gives a note in `status`, so both are mended with it.

**Tests.** `a_refusal_that_arrives_after_its_senders_own_call_does_not_count`, and `stale_refusal_blocks_replace.py`, which depends on a race.

**Cost.** `replace` takes 5 s longer to refuse a real copy.

**What is left.** By reading, a refusal stays if its sender dies in the second before the next call. Replacing that sender, or restarting the refused node, clears it.
