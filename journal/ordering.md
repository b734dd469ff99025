# Ordering: lanes, and an epoch log over them

## The problem

400,000 trades a second need one total order, and no single machine failure may stop it for long.
Two facts from the design study that preceded the project decided the shape. A one-core cloud machine
moves about 21,000 small messages a second, whatever their size. And Calvin's exchange, in which every
sequencer writes to every scheduler each epoch, saturated a core at 200 partitions (median 2.2 s).

## Options

| | For | Against |
|---|---|---|
| One Raft group for everything | simplest; 4 fewer hops | 60 MB/s through one leader, and 600 replicas to feed from three processes |
| Many logs, waiting for each one every epoch (Calvin, Fauna) | no second log | any lane's election, or lost majority, stops everyone |
| Many logs, and a small log of cuts (Scalog) | a silent lane adds nothing | two commits in a row: 4 more hops and an fsync |

We took the third. [The stragglers entry](stragglers.md) measures it against the second.

## Decisions inside it

**Epochs are cut on demand.** One follows as soon as a lane has news and `epoch_interval` has passed,
so a lone request waits for no timer. An idle cluster cuts one every 100 ms, to move log time.

**Parts travel before they are committed.** Each lane member passes an entry to the other lanes as it
appends it, which hides that hop behind the two commits. A cut names its entry by a hash over the whole
lane, so a sequencer can pick the right parts from whatever it was sent, by anyone. That also made
"any member serves a covered entry" free: the member need not know that it is committed.

**Any sequencer takes any request**, and forwards it to a leader. The alternative, redirecting the
client, would have made curl fail after every election.

**The retained log stays in memory**, so the protocol never waits for a read. That is bounded only
because a dead partition cannot hold back trimming: see [recovery](recovery.md).

**Raft is never ticked.** The library's timeouts are random and counted in ticks. Ours are ranked, back
off, and slow down when idle, so `consensus/timer.rs` calls `campaign` and `ping` itself.

**Log time is not wall time.** It is the sum of the epoch leaders' monotonic clocks, at most 1 s an
epoch. Setting a clock cannot expire an idempotency record, and time stands still while the cluster is down.

**A request id is placed by its own tag.** The design study put the record with the first declared key.
But then the same id with different keys finds no record, and takes effect twice. Placing the id like a
key has no such hole. The cost is that an id without the tag of one of its keys makes the transaction
cross; the clients add the tag.

**Deploys have no idempotency record.** Every partition runs a deploy, and only one could consult a record,
which would need a vote. A deploy names the version that it creates instead, so a repeat is harmless.
