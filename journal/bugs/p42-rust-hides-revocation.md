# P42. After lanes were removed, the Rust client called a revoked token `unreachable`

**Found by** an independent test of the clients, by a model.

**Cause.** It waits until most sequencers refuse the token, and counted those of removed lanes. The other three clients drop those.

**Fix.** It counts the present sequencers.

**Test.** `rust_hides_revocation.py`, which shows without the fix.
