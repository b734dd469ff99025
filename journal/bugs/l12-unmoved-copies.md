# L12: copies that see no move

An independent check of [copied folders](../copied-folders.md) found three ways in which a write to a copy still landed in production. All go through the address of a replacement, which the folder remembers.

| How | Shown by | Fix |
|---|---|---|
| A copy listed the replacement to its clients until that rejected it. A silent one does not. Nor does one of another founding, so a rehearsal of `lockstep migrate` sent writes to production for as long as it ran | `copy_sends_clients_home.py` | a node lists a replaced sequencer only once that has accepted this process, and calls on it to find out |
| `replace` ran among the copies while production's replaced host was silent. The new node then called on that host with its claim. Production stopped its own sequencer, and took the copy in its place | `replace_among_copies.py`, and the rule `doubts_claims` of the model check | a caller's claim counts only if it has the callee's address from its cluster file |
| A migrated folder had no record of its addresses until its first start, so a copy from before that did not notice a move | `a_migrated_folder_knows_its_addresses_before_its_first_start` | the migration stores them |

**Options that were dropped.** To list the cluster file's address in place of an unconfirmed one would send clients to a machine that has been shut out. To confirm replicas too would have every node call every replaced one, and no write goes to a replica.
To let `replace` refuse beside a silent replacement would block the repair of a dead host. To refuse a claim while the holder still answers would undo fencing.

**Costs.** After a restart, `lockstep status` shows a dead replaced sequencer at `0.0.0.0:0`. A hidden node counts as never replaced, so that clients ask again when it appears, and `replace` takes the true count from the standings.
A replacement that has been down no longer learns of later ones from their first call, but from any peer that it knows.

**The model's own flaw.** Its operator replaces nodes that never get to call anyone. All three can then remember only each other's former machines, which no cluster file overrides. That failed 6 of 60,000 stories before the second fix, and 14 after it.
In just that state the operator now replaces such a node again, and the cluster must then be whole.
