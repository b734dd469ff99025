# L27. Clients committed writes in another cluster

Found by an independent test of the clients, by a model. A dead sequencer's address had passed to another open cluster, which confirmed 37 of 50 writes. Where a replica had the address, writes were refused as `not_a_sequencer`.

## Cause

No call said whom it was for, and no client checked who answered.

## Fix

Every call names its node and cluster in the header of [R10](r10-who-answered.md), and any other node refuses it. A connection carries requests only once a status has come over it.
A node of 0.2.0 ignores the header, so the client first compares its name and its cluster's id. No client follows another cluster's description.

**The first try named the cluster by its id,** and left the header out for a *successor*: strangers at two addresses, while the own cluster is reached nowhere. A second independent test lost writes in both ways. A copy has the same id, and a successor commits for a client that has no history mark.

So `Describe` gives an *identity*, which adds the founding and the site to the id. Clients send it back unread, and only `frontend/access/identity.rs` compares it. No call goes out without it: a client that finds a successor refuses its requests itself, as `history_changed`.
A restored cluster answers to its parent's identity only if its first lane has the parent's three addresses, and then judges the mark. Anywhere else it may be a drill.
A third independent test found that clients lost such a cluster at its first replacements, since they kept the parent's name and counts. So a client that sees another founding in a status takes the whole new description.
`Describe` also gives a first history mark, so a client that has had no answer yet is refused by a history that has parted from its own.

## Elsewhere

The feed, and Python's calls for statuses, hashes and tokens, name their node too. Rust's question to a node that does not name itself lacked gRPC's own headers, which a proxy refused.

A sequencer of another founding still gives its status while it waits for peers at the caller's addresses. Without that, `status` lost the note that explains the wait, which a test of founding caught.

**A copy whose cluster file is unchanged** has the original's site, and a client gets there only if it resolves the original's own address to the copy. With all the originals down, that is a restart on other machines: same folders, same file, same names. No design can refuse the one and serve the other.
With some originals up, the history mark refuses a client that has one from after the copy was made. A client that had none, because it connected through a replica or had been idle, committed there.

## Witnesses

A copy has booted, so it is on a branch of its own. Each sequencer's status now has its mark. If a client finds several branches, it shows each sequencer the others' marks, and `frontend/access/witnesses.rs` refuses if they outvote it.
A tie refuses both. The client goes on with the rest, and follows no description from the one that is outvoted.

Taking those marks for the client's own was argued and dropped. It would end idle clients at every restore, and the copy would win whenever it answered first.

Some cases stay out of reach. Sequencers of 0.2.0 give no mark, and nor does one that does not know the time, so a client that already serves judges a copy that has just started only at the next poll. Its history mark protects it meanwhile, if it has one.
A client whose first `Describe` came from the copy has the copy's mark, so the original refuses it as `history_changed`.

## No node can protect a plain HTTP caller

Stop a cluster, copy all its machines, and start the copies where the same addresses lead to one another. Compare two cases:

1. The originals never run again. This is a restart after a power cut, and it must serve.
2. The originals run again, and one of a caller's addresses leads to a copy.

The copies have the same disks and get the same bytes in both. So they commit the request in both, whatever their design. `http_writes_to_unchanged_copy.py` shows the second case. The proof assumes this much:

| Assumption | Why it holds | Without it |
|---|---|---|
| A cluster that restarts whole serves unaided | [the guarantees](../../docs/guarantees.md#where-it-needs-an-operator) promise it | an operator could name the original at each power cut |
| A machine cannot tell that it is a copy | a copy of a virtual machine or a container has its files, names and addresses. Its boot id is new, as after any reboot. An identity of the hardware would change in case 1 too, when a stopped machine starts on another host | folders could be tied to hardware |
| The copy has a majority of each group that the request needs, and its file is unchanged | that is the case in question | it serves nothing, or is [a separate cluster](../../docs/guarantees.md#a-copy-is-not-the-node) |
| No original reaches a copy before the request does | the network may drop and delay anything, and only the caller's route need lead there | originals could poll their own addresses, and warn the copy. That would only shorten the time |
| No third party must answer before a cluster serves | there is none but the backup's target, which is optional, and whose outage may delay no transaction | it could admit one of the two |
| The request has no history mark from after the copy was made | the header is optional, and a program's first request has no mark. The caller runs none of Lockstep's code | the copy refuses it as `history_changed` |

A later study, by a model, checked this proof, and so did the author of the next fix. It holds, and [the guarantees](../../docs/guarantees.md#what-is-assumed-throughout) now state the assumption. Requiring the identity on each write would do nothing, since the copy has the same one.

### For any design

That table reads like a list of Lockstep's choices. The argument needs none of them. Take any system of programs on machines, with any protocol, stored state and number of round trips, and ask two things of it:

- **Restart.** If all its machines stop and start again with their disks, and reach each other, it comes to confirm a write, with no help from outside them.
- **No loss.** A write that it has confirmed shows in later reads at the original machines.

Stop it at some moment. In run A, start the machines again. A new caller, which knows only an address, sends a write, and by the first demand gets a confirmation after finitely many messages.
In run B, start the originals and also copies, lose all messages between the two, and let that address lead to the copies. Give the copies the clocks, random numbers and messages of run A. Each copy and the caller then take the same steps as in A, by induction on the messages, so the caller is confirmed.
The originals have heard nothing, so they lack the write. If they go on serving, the second demand fails. If they wait, they would also wait in run A, from which they cannot tell B, and the first fails.

So a design must break the symmetry with something that was not copied. There are three places for it:

| Where | What it takes | Why not |
|---|---|---|
| The caller | a secret or a mark from after the copy was made, or a second address | That is what the clients do. A handshake at the one address does not help, since the copy answers it |
| The machine | hardware that no copy shares | The script's copy runs on the very same hardware, and a cloned virtual machine has its virtual TPM |
| Outside | an operator or a service that admits one of the two | It gives up the first demand: every power cut then waits for that party |

## Clients wait for a majority

The proof does not cover the clients. One that reaches no original, but most of the copy's sequencers, is in the same position. But one that reached a single sequencer went on after a second, or once all had been tried (`CASE=client`), so as to serve behind a firewall as 0.2.0 does.

With the program and the Go, Python and TypeScript clients of `fcd08019`, each confirmed a write that the original lacked. Both escapes are deleted. A client sends nothing until most members of the epoch log have given marks of one branch, and then never waits again.

| Choice | Why |
|---|---|
| Members, and not all sequencers | A cluster serves only while most members do, so the rule refuses no client that reaches all that runs. Two thirds of all sequencers would refuse beside a dead lane and one more |
| A member is whoever says `epoch_voter` | The table of seats stays out of three clients |
| Once, and not at each poll | While a new branch spreads, the last marks can have no majority. The witnesses' vote covers the time afterwards |
| A sequencer without a mark waits too | A copy that is starting has none, and would hold the request until it serves. So a new client of a cluster without a majority says `unreachable`, and no longer gives the sequencer's reason |
| A member of 0.2.0 counts for any branch | It names none, and a rolling upgrade must serve |
| Statuses are reported without a majority | `status`, `recover` and `replace` need them just then |

Exports had their own list of the sequencers' branches ([R45](r45-export-believes-a-copy.md)), and believed any replica if that was empty. They now use the branches that have had a majority, and so does `explain`: a replica names its branch in a header of `GetRecord`.

## Tests

`client_writes_to_other_cluster.py` in both cases, `client_takes_stranger_for_successor.py`, `client_loses_restored_cluster.py` in both cases, `replica_at_sequencers_address.py`, `client_writes_to_unchanged_copy.py`, `http_writes_to_unchanged_copy.py` with `CASE=client`, and the test of `identity.rs`. `client_meets_successor.py` checks the rule for a cluster that is founded anew.

## Cost

A new connection waits one round trip for its status, or up to a second at a sequencer whose core is stalled.
The header is about 60 bytes longer. A cluster that is rebuilt, or restored at partly other addresses, ends even the clients that have written nothing, and does not count them in `history_changed_total`.
A new client waits for the quickest majority of the epoch log, and one that reaches only a minority is refused. While their last marks differ in their branch, each poll takes a second call.
A client that first reached a node of 0.2.0 knows only the id.
