# Consensus as a crate, and a model check of the old-disk rule

## The problem

[Recovery from an old disk](old-disks.md) changes who may vote in Raft, so Raft's proof no longer
covers the system. An outside review called the result a new variant of consensus, with no test of
its own. Two of its safeguards, the second round and the fence, had been justified only on paper.
The simulator samples orders of events, and the failures that those safeguards prevent need ten to
sixteen particular steps.

## The options

| Option | Why not, or why |
|---|---|
| a TLA+ specification | shares no line with the code, so the two could drift apart unnoticed |
| search over real `Group`s | the Raft library's state can be neither cloned nor hashed, so each state would have to be replayed from the start |
| **`stateright`, with a small Raft around the real recovery decisions** | runs with the ordinary tests, and fails when someone changes the decisions |

So the decisions were gathered in `crates/consensus/src/recovery.rs`, which has no clock. The head of
`recovery/model_check.rs` says exactly what is real and what is abstracted.

## What was found

The search found no violation in the design. Each safeguard is needed: without it, the search finds a
counterexample. Every search allows one proposal and one election, unless the row says otherwise.

| Members and faults | States | Safeguard taken away | What breaks |
|---|---|---|---|
| 3, an old disk | 127,662 | recovery itself | an entry is lost |
| 3, an empty disk | 73,245 | recovery itself | an entry is lost |
| 3, an old disk, two elections, no proposal (narrow) | 254,534 | the bound on the term | one term is won twice |
| 3, an old and an empty disk (narrow) | 56,513 | the `intact` flag | an entry is lost |
| 3, an old disk and a crash (narrow) | 52,659 | the second round | an entry is lost |
| 5, an old disk and a silent peer (narrow) | 3,757,166 | the fence | an entry is lost |
| 3, two replacements, and the setting, `recover` or `--trust-disk` (narrow) | 100,440 to 200,880 | incarnations | an entry is lost |
| 3, two replacements, the setting and `--adopt-log` (narrow) | 200,900 | the truth of the operator's word | an entry is lost |
| 3, two replacements and an old disk (narrow) | 974,052 | incarnations | an entry is lost |
| 3, two replacements, a crash and every override, without and with the setting (narrow) | 11,825,526 and 4,338,034 | | |
| 3, an old disk and a crash | 6,230,881 | | |
| 3, an old and an empty disk | 6,312,223 | | |
| 3, an old disk, two elections | 14,238,635 | | |

[Enrolment](bugs/l4-stale-folder-votes.md) has since added searches in which a name moves two or three times, of up to 6.6 million states. It also made the
others two to three times as large, and the largest now has 41 million states.

A narrow search leaves out some kinds of step, which its `Budget` names. Searches of under a million states
are ordinary tests, and `make model-check` runs the others, in about three minutes on a busy machine.

The four bugs that `tools/planted-bugs` plants in `recovery.rs` each fail the model check too.

The shortest counterexample to a single round has one step that the argument on paper lacked: the
crashed leader keeps its rollback guard, and so votes at once, without asking the one member that
holds the entry.

## A wrong guess

We expected two faults with every kind of step to fit in an ordinary test. They take six million
states, mostly because elections interleave with two members' recovery rounds. Hence the narrow searches.

## What is not done

- The model rewrites Raft and the few lines that apply a bound to it. A mistake in `group/rejoin.rs`
  is left to the golden scripts and the simulator.
- The epoch log's fence of a lane, the founding of a group and snapshots are not modelled.
- The group of five has been searched with one old disk, though it should survive two, and not with a name that moves.
- The assertions cover what a member stores and sends. That a leader counts its own write only after
  the sync is checked by the simulator alone.
