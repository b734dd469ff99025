# H99. The Java and C# clients did not fail over

**Found by** independent tests of the clients and of public reports, by models, in three ways:

| It took | It gave | Cause |
|---|---|---|
| a node given as `localhost`, which then died | `unreachable` until it returned | any address that the cluster did not list was taken for a balancer, for good |
| a balancer that once led to a replica | a third of all payments refused as `not_a_sequencer` | that refusal was final, and its connection stayed in the pool |
| a frozen sequencer behind a balancer | four payments in turn *unknown* after 10 s | each retry took another idle connection to the same node |

**Fix.** [Links](../links-of-the-thin-clients.md) replace the list of addresses. Endpoints and sequencers are all probed, on new connections, and a link that fails behind a balancer takes the idle connections with it.
A client also leaves its sequencer after `partition_unavailable`, which may only mean that its lane is cut off.

**Tests.** `test_a_node_under_another_name_…` and `test_no_connection_through_a_balancer_…` in `tests/end-to-end/test_thin_clients.py`. The three original scripts are clear.

**Cost.** Behind a balancer, a failure costs a new connection for each request in flight.
