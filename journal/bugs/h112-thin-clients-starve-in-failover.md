# H112. On a starved core, Java and C# writes end *unknown* in a failover (open)

**Found by** the shared case "under load, sequencers are paused and killed, and every write happens once", in `test_without_it` of `tests/end-to-end/test_thin_clients.py`. It sends 200 writes at once under TLS.

**How it shows.** With the client and the cluster on one core of a machine whose load was over 200, it failed three runs of three: two with C# and one with Java. In the one run whose output was read, a write ended `unknown:timeout` after 9 s.
The C# client of 0.3.0 passed its one run there, against the new nodes, so this is probably a regression of [the links](../links-of-the-thin-clients.md).

**Cause.** Not traced. From reading: a copy that has waited a second closes its connection and ends the link. The next probe's handshake then competes with 200 others, and a link that has answered nothing takes all idle connections with it. No fix has been tried.
