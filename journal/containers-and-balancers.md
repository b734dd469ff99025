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

`--stop-delay` is 0 by default. The documents have told operators to allow 3 s for a stop, and a sequencer that is killed before it drains does not hand over its note, which can cost an operator's visit.
Guessing the delay from the probes' spacing fails with several balancers, whose probes interleave.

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
