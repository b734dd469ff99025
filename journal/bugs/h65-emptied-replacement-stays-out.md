# H65. A replacement that lost its disk did not catch up by itself

**Found by** a check of the guides' [contradictions and unsafe defaults](../contradictions.md), by a model.

**How it showed.** A replica that had come in by `replace` was started on an empty folder. It exited, saying that the machine at its own address had replaced it.

**Cause.** A node's claim to its name was only in its folder, so an empty one counted as the name's first machine. So was its address, since `replace` edits no cluster file.

**Fix.** An empty folder takes up the latest claim if that is for its own addresses, as an added node's did. It makes no new claim, and fences nobody: it is then a founder on an empty disk, which the protocol already survives.
The claim comes with the charter, or from a node of 0.2.0 in the first news.

If the node cannot listen at the listed address, or is told of a claim for another, it asks its peers for the claim (`node/forgotten_claim.rs`). It takes that up only if a random word, sent to the claim's address, arrives at its own socket.
So an old machine at another address stops, even on an empty folder. If its successor has taken over its very address, an emptied old machine with `--listen` took up the claim and kept running, as an independent test, by a model, showed.
Its peers dial back and refuse it, as they do any copy. Demanding the random word there too was dropped, since many forwarded ports cannot be reached from behind.
Instead, a node that is refused before any peer has heard it dials its own address, and stops if another process answers with its claim. A successor that runs 0.2.0 does not answer that call, so the old machine stops once that is upgraded.

Having `replace` edit the cluster file was dropped. The file may be read-only, shared, or lost with the disk.

**What it does not cover.** A folder from before the replacement still stops, as the old machine must. Peers of 0.2.0 do not tell an empty folder its address, so beside those the file must have it.

**Test.** `emptied_replacement_stays_out.py`, in four cases, for a replica and a sequencer, and `emptied_old_machine_returns.py`, in two.
A test in `resizing.rs` had demanded the bug: that an empty folder at the successor's own address stops. It now demands that of the former machine's folder, and that the empty one catches up.

**Cost.** An empty folder with a pinned file reports a busy port or an unknown name up to 2 s later.
