# V36. A drill's copy of the folders foretells the original's rolls

**Open.** Found by a model, which followed a suspicion that a restored backup does so.

**How it shows.** A caller sends 400 calls with chosen ids to a copy, and repeats on the original those that won a one-in-eight prize.

| The copy is | Won again on the original |
|---|---|
| restored from a backup | 3 of 42 |
| made from the folders, as [the guide](../../docs/replacing.md#moving-or-copying-a-cluster) describes for a drill | 55 of 55 |

So the suspicion is wrong: a restore draws a new secret, and a backup holds only the key of the hashes. But the other copy breaks the promise that a caller cannot compute a roll. It takes a caller who can reach the copy, where its token works too.

**Cause.** A roll depends only on the secret and the request, and a copy has the same secret.

**Designs, none built**

| Design | What stands in its way |
|---|---|
| A new secret when every address changes | The secret is part of the founding, which the cluster file pins. Replicas must also replay the epochs before the move with the old one |
| A salt in the configuration, drawn anew after a move | It is the likeliest fix. It needs a new field in a stored format, and a call that spans the change must carry its old salt. A copy with an unchanged cluster file would not notice |
| A salt in each epoch | A request that is sent again through another sequencer would roll anew, and it is promised not to |

**Test.** `copy_foretells_rolls.py` shows it, and its case `restored` is clear.
