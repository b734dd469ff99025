# Old disks, and who vouches for a good one

Promise 7 says that an old disk must not vote. A majority that returns should serve by itself. The two pull against
each other, because a disk cannot tell its own age.

## Recovery peers

The plan had a member with an empty disk rejoin under a new identity, as a learner. An *old* disk needed a
check against recovery peers anyway, and that check turned out to cover empty ones: the recovery peers' best log is a
floor, and the member supports no candidate below it. So membership never changes.

Two wrong guesses, both found on paper:

- *One round of all the peers is enough.* A leader can count the forgotten acknowledgement, commit without
  its own disk, crash, and then respond without the entry. So there are two rounds, from the same lives.
- *Three recovery peers of four are enough.* The fourth may be a leader that holds the forgotten acknowledgement
  and later gets one of the three. So they must first move to a new generation of terms, and must have been
  checked themselves.

## The price, and how we learnt that it was too high

The black-box checker's `bare-majority` kills everything, restarts two zones on intact disks, and demands service. It
failed: each of the two waited for the dead third. At first we took the fault out of the default deck and dealt one
with `--trust-disk` instead. A review called that weaker, rightly.

No choice of recovery peers *on disks* can pass it. Take two histories, of zones A, B and C:

1. All stop at one moment. A and B restart, and C is dead.
2. B stops at that moment, and A's disks are copied. A and C go on, and acknowledge a trade. C is paused, A's copies are
   restored, and A and B restart.

Every disk of A and B is the same in both. The first should serve, and the second must not. So the evidence has to be
somewhere that a restore does not reach.

| Option | Why not, or why |
|---|---|
| replicas or other lanes as recovery peers | they are in A's zone too, so history 2 stands. To be exact they would also need an fsync on checkout's path |
| wait a while, then trust the disk | loses the trade whenever C's pause outlasts the wait |
| inode numbers, or a count of starts | catch a copied folder but not a restored snapshot: it would pass the checker and still be wrong |
| a hardware counter | survives a power cut, but takes milliseconds a step and wears out |
| **a note in the machine's memory** | exact, costs one write to `/dev/shm` for each fsync, and losing it is safe. It does not survive a reboot |

The note is only one more recovery peer. It holds the same bound that peers give, a term and a floor, so the rule for using it
was there already. It is written after the fsync and before the acknowledgement: any earlier, and a killed process would
leave a note that its own good disk falls short of. That is also why a member now counts as caught up only once its
*durable* log reaches its floor. The note names the replacements that the node knew of too, since a folder that has
forgotten one would listen to a machine that it had promised to ignore.

Our first version carried on without a note if the file was another user's, on the grounds that losing a note is safe. The
independent check broke it within minutes: run once under `sudo`, restore the folder, start as usual, and the note that was
*left behind* vouches for the old disk. Acknowledged writes were lost. We had seen the case and judged it too exotic. Now a
node removes a note that it cannot keep, or refuses to start. The same hole remained wherever one name alternates between
two memories, until [enrolment](bugs/l4-stale-folder-votes.md) closed it.

The wait is forced even if A never stops, and only B reboots beside the dead C (`tests/bugs/reboot_waits.py`). In the second history C is not dead, but cut off from A.
While B is silent to A, B and C elect a leader and acknowledge a trade. C is then paused, and B reboots on an earlier copy. A has seen the same in both, and B's disk is the same.
A lease would not help, since B and C may wait for any lease to end. A and B could agree beforehand that C does not count until both readmit it, and A alone could then vouch for B.
But if A then died and C returned, two members with their disks could not serve. That only moves the wait from a reboot to a crash.

`bare-majority` is back in the default deck, unchanged. In the simulator, 40% of crashes leave the machine's memory.
What remains is [a reboot of a majority while a member stays dead](../docs/guarantees.md#where-it-needs-an-operator).
We first advised replacing the dead member to end that wait. That advice [lost acknowledged writes](lost-data.md).
