# H109. A watch stays at a sequencer that cannot reach the replicas

**Open.** Found by an independent test of the clients, by a model.

**How it shows.** `watch_stays_at_cut_relay.py` cuts one sequencer from the API ports of a partition's replicas. A Python client's watch there gets no rows in 30 s, while its writes commit, and a watch through another sequencer begins at once.
It showed in 2 of 2 runs, and not when another sequencer was cut. By reading, Go and TypeScript do the same, as do Java and C# without the proxy.

**Cause, by reading.** The relay retries without end and keeps sending heartbeats, since `is_in_touch` looks only at the epoch log (`frontend/src/watch`). The clients leave only a call that is silent or has failed.

**A fix, not tried.** End the call once its link has failed at all three replicas for some seconds, or let the clients move on when a watch has been stale that long.
