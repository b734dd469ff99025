# R32. The first replica's result is believed

**Found by** a check of the guides' [contradictions and unsafe defaults](../contradictions.md), by a model.

**How it showed.** One bit of a procedure's constant was flipped in a replica's memory, and a call committed with the wrong result before the replica repaired itself.

**Cause.** The gateway answered on the first result, and only compared the others with it.

**Fix, from format 18.** A result names its replica, and counts once two have sent it (`gateway/agreement.rs`). One that a sibling contradicts waits for the third.
One that nobody confirms counts after 300 ms, or 50 ms if the sequencers report that its siblings do not work. That replica is then believed at once until a sibling keeps up again.

**What no design can close.** A partition must serve with one replica. That replica's messages are the same whether its siblings are dead or late, and whether or not a bit has flipped where no checksum lies.
So a replica whose siblings are both silent is believed.

**What remains, untried.** Row sets still count on their first copy. In a healthy cluster a wrong one stays in its pipeline, reaches one replica of the host, and is outvoted at the gateway.
But when a node is down or late, mirrors, shared sources and requests carry it into a second pipeline, and two hosts then agree on a wrong result (`CASE=lent`).
A fix must name the sender of every row set, fragment, renewal and preview, and send each to two pipelines. A sequencer's memory is not checked either.

**Tests.** `changed_code_is_believed.py`. Two stories in `path.rs` describe the design, and changed with it. One counts strides, which only the third pipeline takes now.
The other slows the links of both followers, and so two of the three replicas: its p99 grew by 6 ms against a limit of 3. It stays as it was at format 17, and at format 18 has the same limit with slow disks.

**Cost.** The second quickest replica sets the latency and the pace. The second pipeline takes no strides, which costs CPU under a light load. Slow nodes in two pipelines now slow a trade that crosses both.
When two replicas fail together, answers wait once for the time above, and a result of over 512 bytes for a second copy of its request.
At first a trade made 10.7 hops in the simulator. It makes nine again, since the second pipeline learns of epochs as early as the leaders, and small results also go straight to their gateway.
