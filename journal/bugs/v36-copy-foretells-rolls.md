# V36. A drill's copy of the folders foretells the original's rolls

**Fixed in format 19.** Found by a model, which followed a suspicion that a restored backup does so.

**How it shows.** A caller sends 400 calls with chosen ids to a copy, and repeats on the original those that won a one-in-eight prize.

| The copy is | Won again on the original |
|---|---|
| restored from a backup | 3 of 42 |
| made from the folders, as [the guide](../../docs/replacing.md#moving-or-copying-a-cluster) describes for a drill | 55 of 55 |

So the suspicion is wrong: a restore draws a new secret, and a backup holds only the key of the hashes. But the other copy breaks the promise that a caller cannot compute a roll. It takes a caller who can reach the copy, where its token works too.

**Cause.** A roll depends only on the secret and the request, and a copy has the same secret.

**Designs that were argued first**

| Design | What stands in its way |
|---|---|
| A new secret when every address changes | The secret is part of the founding, which the cluster file pins. Replicas must also replay the epochs before the move with the old one |
| A salt in the configuration, drawn anew after a move | It is the likeliest fix. It needs a new field in a stored format, and a call that spans the change must carry its old salt. A copy with an unchanged cluster file would not notice |
| A salt in each epoch | A request that is sent again through another sequencer would roll anew, and it is promised not to |

**Fix.** Each epoch has a *salt*, which it takes from the epoch before. A leader whose folder has moved more often than the salt has seen draws a new one, and it is hashed into every seed. A cluster that has never moved has none, and rolls as before.

- **It is in the epoch, and not in the configuration.** Changes to the configuration wait for each other and for a pause to end, so a copy could have run its first epochs with the old salt. And a replica would have had to know which version each waiting task belongs to.
  In the epoch it travels as the time does, for two bytes in a record and one in a slice. Replays have it, an era hands it on, and `explain` uses the recorded seed.
- **It is random, and not the count of moves.** Two copies, or a copy and an original that moves later, have the same count.
- No call has to carry its salt. A move stops every gateway, and a run without effect shows nothing of its roll.

| Won again on the original | `fcd08019` | Now |
|---|---|---|
| a copy on other ports | 44 of 44 | 4 of 51 |
| the same, and the original moves too | 38 of 38 | 6 of 47 |

**A copy whose cluster file is unchanged still foretells.** It has the same disks and inputs as a restart, so it can roll differently only if every restart does too.
That would be possible, but a request that is sent again after a restart is promised the same rolls. The guarantees already assume that no caller reaches such a copy.

The simulator shows that a restart rolls as before. A try with real processes, running the copy and then the original on the same ports of one machine, hung twice and was not traced.

**Tests.** `copy_foretells_rolls.py` with its cases, and `a_cluster_rolls_anew_after_a_move_and_not_after_a_restart`.
