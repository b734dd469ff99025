# L42. The Java and C# clients committed payments in another cluster

**Found by** an independent test of the clients, by a model. A dead sequencer's address had passed to a node of another cluster, and 15 to 40 of 90 payments committed there. Watches showed that cluster's rows.

**Cause.** The clients dialled every sequencer's address and named no cluster. `/v1/cluster` gave neither an identity nor a first history mark, and each later description was believed, whoever gave it.

**Fix.** Every call, watch and description names the cluster, by its id if the nodes are of 0.3.0 or 0.2.1. A request goes only where [a probe](../links-of-the-thin-clients.md) has just met the cluster, which also keeps it from a copy on another branch.
Strangers at two addresses, and the cluster at none, give `history_changed`, as in the other clients.

**Found beside it.** One stranger in a balancer's pool could answer the polls for two sequencers, which the other four clients took for a successor, for good. Behind an endpoint they now count strangers by name. The table showed that in Rust.

**Tests.** `test_requests_and_watches_name_their_cluster` in `tests/end-to-end/test_doors.py`, and `test_a_cluster_that_is_founded_anew_…` in `test_thin_clients.py`. The original script now finds 90 of 90 payments in their own cluster, for both clients.

**Cost.** One header on each call, and two or three probes before a new client's first request.
