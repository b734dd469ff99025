# Containers and load balancers

A study of public fault reports, by a model, tried Lockstep where games run. Four things failed.

## No memory limit was read

With a limit of 512 MiB, all three replicas passed it within 0.82 s of each other, while the alert's ratio was 0.13.

A default budget is now at most seven eighths of the process's limit, divided between its nodes. The metric of the budget is capped by the limit, so rules that are installed already fire in time.

- **Refusing a budget beyond the limit** would stop clusters that run today, since few nodes fill theirs. It is a warning.
- **`sysinfo`** does not read `memory.high`, and gives no limit unless the files of usage can be read too. The reader here is 25 lines.
- **Dividing a limit between processes** is not done. The cluster file says which nodes share a host, but not which share a cgroup.

## A stop outran the balancer

A sequencer was gone 0.2 s after SIGTERM, and a rolling restart behind HAProxy failed 57 of 2,762 requests.

`--stop-delay` came first, with a default of 0, which helped nobody who had not read about it.

- **A fixed default** would slow every stop, also where only the clients call, which need none.
- **The default now follows the probes:** four of the longest of the last eight gaps, for each source that still asks, and only once a caller has come that names no node. Several balancers at one address interleave their probes, which is why it takes the longest gap. Evenly spaced ones can still fool it.
- **The price:** operators were told to allow 3 s, and a sequencer that is killed before it drains does not hand over its note. The changelog has the step, and the unit allows 30 s.

Behind HAProxy with its default checks and no retries, the node waited 8.0 s, and a rolling restart failed 0 of 12,219 requests.

An open cluster refused a Service's name, as a defence against DNS rebinding. That attack needs a name that the attacker can register, so names without dots and under `.svc`, `.cluster.local` and `.internal` now pass. `service.namespace` does not, since `dev` and `app` are also top-level domains.

## A name that is published only once the node is ready

The node blamed a copied folder. It now looks its own name up, and says first that this fails. That is only advice, since its peers' resolver may know more.

## One address

No client worked through a tunnel, and `status` said that the majority was lost.

- **Calls without a node's name,** as the study proposed, would give up the witnesses: a client sends nothing until most of the epoch log's members have named one branch, and a tunnel leads to one node. Attempts are counted by one sequencer too, so a balancer must not move them.
- **Dialling the balancer until the right node answers** fails with a tunnel.
- **A node forwards a named call.** Every check stays between the client and the named node, each client needs only another address and one header, and `status` gets every node's own report. This was chosen.

The forwarder's own refusals are all `UNAVAILABLE`. If a proxy repeats a call, and the forwarder refused the second copy as overloaded, the client would take that for proof of no effect. The price is that a revoked token looks like an outage.

The first version failed its test when the leader was paused: a client's connections to the other two sequencers could both pass through the paused one, and requests timed out after 9 s. A forwarded connection is now dialled again when a status poll gets no answer.

A client chooses its way once, so that a failure on the direct way never moves load onto a forwarder. The cost of the hop has not been measured.

## Idle clients

Each client asked each sequencer for its whole status twice a second: 8.5 KB/s. A brief status and a poll every 4 s while idle leave 38 B/s, by the same script with 100 Python clients. The two were not timed apart, but the interval accounts for a factor of 8, and so the size for 28.

- **A header, and no new field,** asks for the brief status, because a node of 0.2 refuses a field that it does not know.
- **10 s** would be cheaper, but a deadline that is taken from the client's log time allows only 10 s.
- **A stream of statuses** would cost nothing while idle, but reserves 512 KiB on the node.

That reservation was the next limit. A Rust client keeps a pipeline to each sequencer, so by arithmetic about 1,750 of them filled a token's share, and every proxy is such a client. Once a token holds an eighth of its share, a new pipeline pays only for the bytes that it holds.
The first version did that for every pipeline. An existing test failed, rightly: a pipeline that was admitted had never been ended for lack of room. Now the client asks for it.

An idle client's CPU fell less than its bytes: from about 260 µs a second of each sequencer to 110 to 130. What remains was not profiled. Each connection has timers of its own.

## A crowd that connects at once

`tests/speed/hosting.py crowd` starts 5,000 Rust clients in ten processes, with two tokens, over TLS. The machine had a load of 40 to 85 on 32 cores.

| After | Connected, in two runs |
|---|---|
| nothing, with four processes | 0 and 0 |
| the first call is repeated if the node drops the handshake | 166 and 73 |
| P-256 certificates | 1,552 and 2,235 |
| no key exchange by P-384 | 4,568 and 4,283 |
| it is repeated for 10 s, after any kind of drop | 5,000 and 4,811, in 14 and 17 s |

The first guess was the node's limit on handshakes. The cause was that both libraries default to P-384, which took three quarters of the CPU. The `lockstep` program now offers X25519 first. The Rust library does not set its process's default, so it pays for one useless key and a round trip.
Those that connected then paid every 5 s while each sequencer in turn was killed and restarted. In the fourth step no payment failed, with a p99 of 4 s. In the last, 760 of about 38,500 were refused or unknown.
**So the target, that 5,000 reconnect and fail no trade, is not met at that load.** With 20,000 open files, a node keeps only 2,500 handshakes and drops the oldest, which wastes the work done on them. Leaving new connections in the kernel's queue for a moment is the next thing to try.

On a machine that ran nothing else, `1e118ee0` met it in two runs of two, with twenty processes: all 5,000 connected each time, and none of about 40,000 payments a run failed. [The report](../docs/performance.md#the-proxy-and-many-clients) has the waits.
In those runs of 78 and 77 s, the cores waited for their host for 46 and 11 s.

## The Helm chart

conda-forge has Kubernetes' API server and controller manager, so the test runs the guide against those, with a stand-in for the kubelet. Rendering alone would have missed this: a budget of `maxUnavailable: 1` over one partition's three pods counts from all the pods of their three StatefulSets, and allowed no eviction at all. It is `minAvailable: 2`.

- **One StatefulSet for each role and zone.** A single one could roll by itself, but cannot pin a pod to a zone by its index. Six would roll at once, so they do not roll, and a script takes a zone at a time.
- **No Job founds the cluster.** It would run again on lost volumes, and would need the root token in the cluster.
- **Helm does not make the certificates.** Its functions cannot write the root token's hash, nor the key that seals the tokens.
