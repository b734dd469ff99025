# H112. On a starved core, Java and C# writes end *unknown* in a failover (open)

**Found by** the shared case "under load, sequencers are paused and killed, and every write happens once", in `test_without_it` of `tests/end-to-end/test_thin_clients.py`. It sends 200 writes at once under TLS.

**How it shows.** With the client and the cluster on one core of a machine whose load was over 200, it failed three runs of three: two with C# and one with Java. In the one run whose output was read, a write ended `unknown:timeout` after 9 s.
The C# client of 0.3.0 passed its one run there, against the new nodes, so this is probably a regression of [the links](../links-of-the-thin-clients.md).

**Cause.** Traced with a line for each copy, probe and ended link, at a load of 250. The failed run of C# lost 128 writes of its *first* batch, before any fault.

| Second | What happened |
|---|---|
| 1 | 199 copies time out, most likely in their handshakes. The link ends. The cluster's endpoint is no node's own address, so it counts as a balancer's, and the whole pool is dropped, with the handshakes in flight |
| 2 | A probe has taken 0.8 s. The copies go to a sequencer's own address, which needs 200 new connections |
| 4 | Six commit and 193 time out. That link ends too, although its node is answering |
| 5 | The endpoint has every other turn, so the third copies go there, again on new connections. 65 commit before the deadline |

So the client takes its own slowness for a node's silence, and each remedy costs 200 more handshakes. Later in that run, the end of a link at the endpoint also dropped the connections to the sequencers.
The client of 0.3.0 stays at such an endpoint and keeps its pool. Java's traced run passed in 52 s, but ended a link about every three seconds, while its node was committing.

**Tries.** None is in the code, since none was shown to help where the case fails.

- *Stay:* a request's first timeout ends no link whose node has committed within 500 ms, if the request has time left for another link. Behind a balancer only a numbered copy counts as that node's commit.
- *Pools:* the same, and a link drops only its own address's connections (C# alone).

| Run | Load | Unchanged | Stay | Pools | 0.3.0 |
|---|---|---|---|---|---|
| The case, C# | 250 | failed | | | |
| The case, Java | 250 | 52 s | | | |
| The case, C# | 150 to 180 | | 12 s | 10 s | 11 s |
| The case, Java | 170 | | | | 15 s |
| The case, C#, under `nice -n 4` | 100 to 115 | 18 and 19 s | 14 and 14 s | 11 and 19 s | 9 s |
| The first batch, C#, beside other tests on its core | 190 | 196 failed | 196 failed | | |
| The first batch, Java, likewise | 150 | 19 failed | 48 failed | | |

A time means a pass. The load changed from minute to minute, so only the figures of one row compare, and roughly.
In seven more runs of the first batch, with and without *stay*, the client was too starved to connect within 5 s. A series with the client under `nice -n 6` gave one result in seven runs, and was discarded.

With *stay*, `test_doors.py` passed, and so did `thin_client_reads_a_copy`, `thin_client_through_same_port`, `thin_client_counts_one_stranger_twice` and `thin_client_stays_at_cut_sequencer` for C#.
That script for Java could not connect on the starved core. The rest of `test_thin_clients.py` was not run.

**What to try next.** *Stay* does not help in the first second, when hardly a handshake has ended. Limit how many connections are opened at once, and start a copy's patience when it is sent.
To compare fixes, starve the client by a fixed amount, on a core that nothing else uses.
