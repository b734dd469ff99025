# V33. A restore to an earlier point revives a revoked token

**Open.** Found by a check of the guides' [contradictions and unsafe defaults](../contradictions.md), by a model.

**How it showed.** An admin's token was revoked, and the cluster was restored to just before that. The token wrote to the new cluster.

**Cause.** A restore takes the table of tokens as it was at its point, although the backup has the revocation.

**A fix,** which has not been tried, would also read the table at the backup's end, and drop the tokens that it lacks. Every host would have to drop the same ones.

**Test.** `restore_revives_revoked_token.py` shows it.
