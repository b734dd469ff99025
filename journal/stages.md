# A delay on every link, and timing requests through their stages

**The problem.** The worst defects appeared only on separate machines, where a message takes time. On one
machine they could not be reproduced, and on any cluster the only measure was a request's whole wait.

## The delay

| Option | Why not, or why |
|---|---|
| `tc netem` on loopback | It needs privileges, and delays everything on the machine, clients included |
| A proxy between nodes | It doubles the system calls, and a node restarted by hand must find it |
| The receiver holds decoded messages | It needs a bound of its own on memory, and must check again on release whether the sender has been replaced |
| **The sender holds bytes in its outbox** | The stream's order and the bound on unsent bytes stay as they were, and the existing timer wakes the node |

The price is that a sender that is killed or paused takes its delayed bytes with it, and that a busy sender
releases them late by up to one turn. TCP's own handshake and acknowledgements are not delayed.

At first every node reported the delay as one of its notes. `lockstep status` has room for six, and shows first
those that most nodes share, so the delay pushed out the note that names the member for which the epoch log
waits. The checker found this in its first run with a delay. The delay is now a part of the `cluster` line.

## The stages

- **Which requests.** A flag in each transaction would have put timing in the log. Instead a request is sampled by
  its batch's number and its ordinal, which every node already has. It is the copy that gives the answer
  that counts, so requests that were retried are sampled as often as others.
- **No clocks are compared.** Other nodes report durations, and the gateway fits them inside the wait that it
  measured. The round trip to the replica is what remains, and is split in half. That is an estimate: the
  answer's path has one more hop than the slice's when another lane feeds the partition.
- **The lane's commit** is invisible to a gateway in another lane, and a follower learns of it one trip late. So
  the leader reports it in a message of its own, for batches with a sampled request. Clients mostly talk to
  leaders, which tell themselves: a leader sent 2 such frames in a run of 80,000 trades.
- **Two more stages** than the seven that were planned. Without `locks`, a wait behind a lent key would have
  read as slow execution. Without `intake`, the stages would not add up to `request_seconds`.
- **Histograms by stage cannot say where the slowest requests waited.** So each sequencer also groups its samples by
  their whole wait, in groups at most 12.5% wide, and the benchmark averages over ranks of those groups.

**Not done.** A core's clock stands still during a turn, so processor time is not a stage: it falls into the
round trip. Requests that are refused or time out are not timed, so in a collapse the table describes only the
survivors. The Grafana dashboard has no panel for stages or frames.
