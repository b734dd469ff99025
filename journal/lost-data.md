# An empty machine is no recovery peer, and `lockstep recover`

## The problem

[Recovery peers](old-disks.md) make a group wait when a rebooted member cannot rule out that its disk is old. We advised ending
that wait by replacing the silent member, and wrote that this "risks nothing". An outside review followed the advice:

1. B stops, and A's disk is copied. A and C acknowledge twenty payments.
2. The power fails. A comes back on the copy, B comes back, and C is only paused. A and B rightly wait for C.
3. C is replaced. Its empty successor responds that it knows of nothing newer. A and B elect a leader.

Of 21 acknowledged payments, a read found one. Strictly, two disks of three were lost, which is outside the promises. But the
operator could not know of the first loss, and we had told them to cause the second. Neither the simulator nor the checker
could find it, because both damaged only a minority of each group.

The same review showed the other side: after a power cut with one sequencer gone, that advice was the only simple way out.

## The rule

**A member that has lost its data counts exactly as a silent one.** Replacing a machine then gives a group no power that it
lacked with that machine switched off.

That needs a member to know that it has lost data. We used to test for term 0, but a fence or a leader's first message
changes the term long before the member has caught up. Now a flag, `intact`, is stored beside the vote. It is set when the group is
founded and when the member becomes a voter, and cleared when the machine's note proves the disk old.

The rule has two halves, and the simulator loses writes without either. An empty member's recovery response bounds nothing. And an empty
member takes its own floor only from voters: otherwise it would copy the old disk, set its flag, and then vouch for its source.

The price is one more case that waits: a power cut in which a member of the epoch log loses its disk. That used to end by itself, and
looks exactly like the three steps above. The checker's `kill-all-and-wipe+reboot`, `long-outage+reboot` and
`power-cut-and-replace` demanded the unsafe behaviour. In that case they now demand that nothing is acknowledged until
they run `lockstep recover`, and then demand service as before.

## The way out

| Option | Why not, or why |
|---|---|
| restart each sequencer with `--trust-disk` | compares nothing, takes a restart on up to four machines, and is easily left in a unit file. It stays as the last resort for a lost majority |
| let the nodes resume by themselves when no evidence is against it | the absence of evidence is no proof: in the three steps above, there is none if the replicas lost power before a checkpoint |
| **one command that gathers all evidence and states what it assumes** | a person can know whether a disk was restored |
| **a setting, `disks_never_restored`** | the same assumption made once, for sites that need no person. It is off by default, since its failure is silent |

The command's test is a count. Whatever was committed was on a majority, so the members that still hold it, together with those
that are unreachable or empty, must make a majority. If they do not, one of the rest is old. The judgement is a pure function, and the
simulator's operator runs it too. There its assumption is true, so a refusal fails the seed: that guards against false proofs.

We planned to vouch for lanes too. That is needless: a working epoch log gives each lane an exact floor. So the command vouches
only for the epoch log, and uses the lanes as evidence.

`replace` now waits while the old machine could hold the only copy of something. It waits rather than fails, so that it can be
started first and left to finish once `recover` has run.

## Wrong guesses

- *A disk that ends below its note's floor is old.* A member that merely lags also has a floor above its log. The note now holds
  a second position, the lowest that a crash could leave on the disk, and only that one proves anything.
- *Any disk can take its note as its floor.* An empty one must not. Three tests reuse a cluster file in a new folder, and the
  notes of the earlier cluster kept the new one from ever starting.
- *With the setting, the flag alone may let a member vote.* Two founders could then restart and go on before the third had set
  its flag, and that third would look as if it had lost its disk. So the log must also hold an entry.

## The second hole: a name returns to its former machine

A second review moved a sequencer's name to a spare and back, as the first machine's error message advises. The first machine's log still said
`intact`, and `disks_never_restored` made it a voter. Of 21 acknowledged payments, a read found one. No disk had been restored, so the
operator's word was true.

The flag described a *disk*, but Raft's promises belong to a *name*. Both holes came from that. The rule is now one sentence, in
`consensus/src/trust.rs`: a log is trusted only if it has seen everything that its name has done, on any machine. The flag became the incarnation for which the log is
intact, so a claim supersedes every log that the name has left anywhere, without writing to any of them. One pure function applies the guard, the
setting and both flags, and the model check calls that function.

| Option | Why not, or why |
|---|---|
| `replace` empties the folder | destroys what may be the last copy, and a crash between that and the claim needs an argument of its own |
| `replace` clears the flag | two writes that must be atomic, and it misses a `data` folder that is moved by hand |
| `--accept-data-loss` keeps the mark, for an old disk that turns up | the same flag skips the wait, so an operator would vouch without knowing it |
| keep the mark if the machine in between never became a voter | that machine is dead when the question arises, and it acknowledges entries before it is a voter |
| **the mark names its incarnation, and `--adopt-log` is a separate word** | needs no write at a claim, and each override answers one question |

We expected only the setting to be affected. With incarnations taken out, the model check finds the same loss through `recover` and through `--trust-disk`, each in
11 or 12 steps, and also with no override at all when another member has an old disk. All three had passed review.

One case remains that no node can see: a node runs on an empty folder for a while, without `replace`, and its own folder then comes back after a reboot. That is an old
copy although nobody copied it, so the documents and `recover`'s question named it. It was [the third hole](bugs/l4-stale-folder-votes.md), and the peers can see it.

## What was run, and what is not done

The simulator's new incident, `hasty_replacement`, plays the three steps in any group, and brings the old disk back later. With the old
rule planted again, seed 1 releases two different records as one epoch. The checker has `roll-back-and-replace` and `power-cut-and-recover`.

- A group in which one member has never received an entry takes itself for new if both others come back empty.
- `recover` compares positions and not hashes, so it cannot tell two histories of the same length apart.
- A cluster that is restored whole from snapshots, without a reboot, is now caught by its notes and needs `--trust-disk`.
- None of this has run on separate machines with real power cuts.
