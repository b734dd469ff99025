# H98 in Go, Python and TypeScript. A client behind a balancer never worked

**Found by** an independent test of the clients, by a model. A client that started while its cluster came back stayed `unreachable` until it was restarted.

**Cause.** As it connected, it probed three fixed sequencers, directly and through its endpoint. If neither way answered it went direct, for good.

**Fix.** A way lasts only while a sequencer serves by it. Otherwise the client tries every other way twice a second, with three random sequencers that it does not hear. It moves if one answers by the other way and then still not by the present one.
A forwarded connection is dialled again after any poll that does not get through, since its forwarder may be cut off or a stranger. The longest pause before a new connection is 0.5 s, down from 1 s.

Moving must not lead into a copy of the cluster, whose nodes would be all the witnesses. So a client never forwards through a node's own address, and one that has been served directly moves only to an endpoint on the branch that it last heard of.

**Tried first, on paper.** A way for each connection needs no choice at all, but every poll of a dead node would go through the endpoint too, and a node that returned would stay a hop away.

**Tests.** `test_an_outage_is_no_success_and_binds_no_client` in `tests/end-to-end/test_doors.py`, and the original script with each client.

**Cost.** While no sequencer serves, a client makes up to eight connections a second to each endpoint, where it made one in all. A frozen node that a balancer still uses costs 2 s, as before.
A client that was served directly, and then loses that way across a power cut of the cluster, does not move to its balancer until it is restarted.
