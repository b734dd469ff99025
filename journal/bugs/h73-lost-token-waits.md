# H73. A token that was lost in a roll-back waited for ever

**Found by** an independent test of the clients, by a model. A token was made, and the cluster went back to before that. Its clients got the retryable `unreachable` for good, and its feed readers waited without a word.

**Cause.** A token names the version of the table that it was made for. A node took any token that was newer than its copy for one that it had yet to hear of.

**Fix.** A sequencer notes when it first saw such a token. It reads the catalog every two seconds anyway. Once a read that began later has found an older table, the token is `unauthenticated`. The note is by token, since a good one can be made for the same version afterwards.

**Elsewhere.** A replica reads no catalog, so it still answers `not_serving`. Every client asks a sequencer.

**Test.** `lost_token_hides_rollback.py` shows without the fix. `new_token_refused.py` guards the other side.
