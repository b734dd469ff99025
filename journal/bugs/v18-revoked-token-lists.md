# V18. A revoked admin token can list the tokens at a sequencer that has not heard

**How it showed.** In the promise check, a sequencer missed a revocation, and restarted while its peers were paused. It ran no transaction for the revoked token, and changed nothing.
But it listed its old copy of the tokens: names, roles and rights, and no secrets. docs/security.md allowed such a token only the node's status.

**Cause.** `token list` answers from the node's copy, so that it works whatever else is down. A node that has heard from nobody cannot tell a revoked token from a good one.

**Not fixed,** and no fix was tried. To refuse the list until the copy has been compared would also refuse it to good tokens, in the outages in which docs/security.md promises it.

**Test.** `revoked_token_lists.py` is the expected failure.
