# H40. The last sequencer that was moved with its folder never rejoined

**Found by** an independent test of the clients, by a model.

**How it showed.** The sequencers of one lane were moved in turn with `replace`. Both others refused the last, so the lane was left with two voters.

**Cause.** A node takes a caller's claim only if the caller has its address from the cluster file. The last folder only remembered its peers' addresses, and called nobody else.

**Fix.** That of [L26](l26-repeated-replace.md): `replace` announces its claim to nodes that are where the cluster file says, and they spread it.

**Where else.** Replicas move by the same path. [H38](h38-replacements-never-meet.md) is the case in which nobody can tell.

**Test.** `last_sequencer_cannot_move.py`.

**Cost.** None beyond L26's. It needs at least one such node to run this release.
