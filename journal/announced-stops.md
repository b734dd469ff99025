# Announced stops

**The problem.** A new container has an empty `/dev/shm`, so its sequencer counts as rebooted. Beside a dead peer it then [waited for an operator](bugs/h11-two-stalls.md), after an ordinary eviction.
The proof that the wait is forced assumes that the member stops without warning.

## The choice

A member that gets SIGTERM stops voting, removes its note, and deposits it with one peer, which returns it to one process. The essay is in `consensus/src/custody.rs`.

| Question | Option | Verdict |
|---|---|---|
| Does the note also stay on the machine? | yes, and a start on the peer's copy enrols as on an operator's word | tempting, since nothing is given up. But B can restart on its own note while the keeper is cut off, acknowledge with C, and have its zone rolled back. The keeper's copy then vouches for the old disk |
| | **no** | a note is in one place at a time, and promise 7 is as it was |
| When is it handed over? | always, in a container | needs a guess at what a container is, and misses a planned reboot. Stopping a whole cluster would lose every note |
| | **when the peers that stay could not recover the member without it** | a healthy group keeps its notes. It costs a round trip, or 250 ms beside a silent peer |
| Which promises? | the lane's and the epoch log's | two keepers |
| | **the epoch log's** | a working epoch log fences the lane, which takes 500 ms more |
| Where does the keeper hold it? | in its process | restarting both survivors, which worked before, would then wait |
| | **in its own note** | a reboot of the keeper loses it, but that would wait anyway |

**What it costs.** If B deposits with A, A is lost for good and C returns, then B waits even on its own machine. The first row shows why no design has both: the two cases that should serve are the two halves of one loss.
A peer that dies after the member has stopped is not covered either.

With real processes, one lane and a dead member, a replaced container voted in the epoch log 80 ms after its start, and its lane had a leader after 550 ms.

**Tests.** The model check finds a loss without each of four safeguards: stopping first, removing the local note, ignoring a repeated deposit, and returning a note once. With all four, 14.9M states with an old disk and a crash are safe, and 4.1M with a copied folder.
`sim/tests/waits.rs` has the evictions, and copies of the disk from before the stop and from the stop itself.

## Nine members of the epoch log against five

In the simulator, on 12 partitions and 4 lanes, with 3,000 trades and 1,000 claims a second. An epoch costs the same at any rate. The trial changed only `epoch_members` and `Roster::MAX_MEMBERS`.

| | Five | Nine |
|---|---|---|
| sequencers' frames a second | 44,700 | 48,800 |
| sequencers' syncs a second | 4,700 | 5,510 |
| all cores' modelled CPU, without the syncs | 0.616 | 0.648 |
| p99 of trades and of claims | 10 and 11 ms | 10 and 11 ms |
| one dead and one reboots without warning | serves | serves |
| one dead and two reboot without warning; a zone dead and one does | waits | serves |
| the same after SIGTERM | serves | serves |
| one dead and all reboot | waits | waits |

The outages for nine follow from the quorums: a recovery needs five of eight peers, where it now needs three of four.

**Five stay.** Nine cost 9% more frames and 17% more syncs in every epoch, which is the fixed cost that limits a lightly loaded cluster. With the handover they help only when several machines fail without warning at once,
and they would change the membership of every stored epoch log.
