# V33. A restore to an earlier point revived a revoked token

Found by a check of the guides' [contradictions and unsafe defaults](../contradictions.md), by a model.

**How it showed.** An admin's token was revoked, and the cluster was restored to just before that. The token wrote to the new cluster.

**Cause.** A restore took the table of tokens as it was at its point, although the backup has the revocation.

**Fix.** The restore finds the backup's last table, in partition 0's newest base and the segments after it, even where nothing can be restored. It makes one more version of the point's table, without the tokens that the last one lacks,
and with all its revoked roots. `restore.deed` carries that version, so that all hosts have the same. Taking the last table whole was rejected: it would keep the tokens that a thief has created.

Damage after the point does not fail the restore, since an earlier point is the way around damage. The command names the object that might have held a revocation.

**Test.** `restore_revives_revoked_token.py`. With `CASE=base`, only a later base has the revocation, and the name has been used again.

**Cost.** A secure cluster's restore to an earlier point also reads partition 0's segments since its newest base. If a token is dropped, a host with 0.2.0 refuses the deed.
