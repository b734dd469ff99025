# Replacing a machine, and disks that fail

## The problem

A node that starts with an empty folder already catches up safely. A new machine adds two things: an
address that everyone must learn, and an old process that may only have been paused. Recovery peers assume
that the earlier life is over. If it is not, the two can vote for different leaders in one term.

## Options

None was measured: they differ in what they promise, not in speed.

| | For | Against |
|---|---|---|
| Edit every cluster file and restart | no code | not one command, and nothing stops the old machine |
| Record the move in the epoch log | one agreed order | a member of the epoch log must be replaceable while that log cannot commit; a node that is behind cannot reach the moved peers to read it; the cores would learn of addresses |
| An incarnation in the handshake, and gossip at leisure | only the transport changes | of five members, the old one can vote through a peer that has not heard yet, while the new one votes through three that have |
| **The same, with the news ahead of every later message** | as above | an fsync on the core's thread, once for each replacement |

## Why the last is safe

A node stores the news before it acts again, and sends it on every connection before any later
message. So the events that know of the replacement are closed under "happens after", as behind a
marker in a Chandy-Lamport snapshot. All of the new process's events know. None of the old one's do,
since it stops on hearing. Put the events that do not know first, and the run is one in which the old
process crashed, some of its messages were lost, and the new one started empty. The simulator tests
such runs.

Clients are a channel without markers, so real-time order needs its own argument. Every answer waits
for a majority of the epoch log, and two majorities fail to share a process only if one has the old
machine and the other the new. The new one counts only once recovery peers that meet every majority have
testified to it, and so have the news. From then on there is no majority for the old one.

Two machines that claim a name at once get the same number, so a random lot orders them, and the
argument holds between those two as well. The check that the old node is silent is only a courtesy.

This was at first only an argument and three transport tests. The simulator
[now runs](protocol-in-the-driver.md) two live processes under one name. A node whose disk is wiped or rolled back forgets the
news, and relies on hearing it again from its recovery peers, in their hellos.

## What failed

At first a replacement called once on every node, and otherwise news followed the connections that
the protocol made anyway. A test that replaced all three sequencers of a lane and then started an old
one never ended: that node dialled only dead addresses, and nobody had a reason to dial it. Now a node
that cannot reach a peer calls on a random other, four times a second, until it is in touch with
eight. That made the first call unnecessary.

## Disks

Filling a real file system or failing its syncs takes privileges. So the tests preload 30 lines of C
that make `write` or `fsync` fail once a trigger file appears, and also lower `RLIMIT_FSIZE` on the
running node, which the kernel enforces. Each is done to both roles under load. The preloaded failure
leaves the unsynced data in the page cache, which a real one may not; losing it is the simulator's job.
