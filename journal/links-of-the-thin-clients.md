# How the Java and C# clients choose whom to ask

**The problem.** Independent tests by models found five faults of one kind in these two clients: [L42](bugs/l42-thin-clients-pay-a-stranger.md), [R55](bugs/r55-thin-refusal-behind-balancer.md) and the three of [H99](bugs/h99-thin-clients-do-not-fail-over.md).
Each client had a list of addresses and a turn, and sent a payment to whatever answered there. It chose the list once, by comparing the endpoint's text with the cluster file's.

**The design.** A request goes over a *link*: a sequencer or proxy that has just described the client's own cluster, on a new connection. That one exchange gives everything that the guards need: who answers, whether it is in touch, its branch, a ticket and whether it has reads of bounded age.
While requests wait for a link, the endpoints and the sequencers are probed in turn, ten a second, and no probe waits for the last. A link ends with its first failure, and is renewed after 30 s.

| Option | Why not |
|---|---|
| Add `lockstep-node` to the old loop | It ends L42 alone. A stranger's refusal of a numbered write is a doubt, so the write must not be what finds the stranger |
| Probe one address at a time, with a timeout | A firewalled address then costs its whole timeout. Overlapping probes cost 100 ms each |
| Behind a balancer, report every refusal of a write as *unknown* | It is safe and costs no hop, but overload and a missing procedure would never be *refused*. It remains for nodes of 0.3.0 |
| Number every copy | Behind a balancer of two proxies, or with a node of 0.3.0 on the way, a ticket may never meet its giver. A request that is already in doubt gains nothing from a number, so its later copies have none |
| Drop all idle connections after any silence | We built this. The shared case with 200 writes at once under TLS and a paused leader then ended *unknown* in both clients, on one core that two clusters and a compiler shared. We took the extra handshakes for the cause. Now a node's own address keeps them unless it has answered nothing but its probe. The case then passed, on a quieter core, so the two runs do not isolate the cause |
| In Java, a new `HttpClient` for each probe | Java 17 cannot close one, and each keeps a thread until it is collected. A probe closes its connection by cancelling its body instead |

**Cost.** Behind a balancer, a write takes one more hop unless it lands on its link's sequencer. A client makes one more connection every 30 s while it is busy, and its first request after 50 s of idleness waits for a probe.

Eight callers straight at a cluster, all on one shared core, in alternating runs of 4 s: C# made 990 and 981 payments a second before, and 1,019 and 974 after. Java made 400 and 491 before, and 335 and 664 after, which is within that core's noise. The hop was not timed.
After an outage of all sequencers, each of six clients at three doors committed within 0.9 s of the first `/readyz`, whether it had started in the outage or before it (one run of each).

**What it does not do.** A new branch of the history needs two sequencers with one lane and three otherwise, as in the other clients, but they need not be members of the epoch log.
Through an address that is no node's own, it is believed after three rounds in which no node has offered the client's branch.
