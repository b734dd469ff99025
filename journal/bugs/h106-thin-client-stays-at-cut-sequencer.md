# H106. A Java or C# client stayed at a sequencer that was cut off from the other lanes

**Found by** an independent test of the clients, by a model. 24 of 36 payments were refused as `partition_unavailable`, while eight other sequencers committed them.

**Cause.** The clients left an address only after a refusal that they retried, and they did not retry this one.

**Fix.** That refusal ends the link, at most once in 2 s, and a request whose link has ended is tried once over the next.
The first fix ended the link at every such refusal and retried nothing, which caused [P60](p60-thin-client-crawls.md).

**Tests.** `thin_client_stays_at_cut_sequencer.py`, for each client.

**Cost.** While a partition is down and asked for, a client changes its sequencer every 2 s. If the next is cut off too, the refusals last until the change after that.
