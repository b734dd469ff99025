# H111. Java and C# never worked through a tunnel that has its node's own address

**Found by** an independent test of the reworked doors, by a model, before any release had the fault. With `ssh -L 7400:127.0.0.1:7400`, `connect` succeeded and every request was `unreachable`.

**Cause.** L42's fix wants two sequencers on a branch before it uses a listed address, and dials only their own addresses.

**Fix.** An endpoint is taken for a tunnel if every other sequencer's address has refused a connection, and the cluster has never answered at any. It is then believed like any other tunnel. A silent address does not count, so frozen sequencers let no copy in.
Asking the others through the endpoint would prove nothing, since a copy passes such calls to its own sequencers.

**Tests.** `thin_client_through_same_port.py`.

**Cost.** Such a client's first request waits for one round of probes. A client that starts while a copy has its endpoint and all true sequencers refuse connections cannot tell that from a tunnel, and uses the copy. If the other addresses drop packets, give the tunnel another local port.
