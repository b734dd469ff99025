# P9. A new token is refused by a node that has not heard of it

**How it showed.** The [promise check](../../tests/promises/verdicts.md) created a token through one sequencer, and at once deployed with it through another. The answer was `unauthenticated`,
which is not retryable. That sequencer's log has the new table of tokens 12 ms after the first's.

**Cause.** Each node checks tokens against its own copy. `lockstep token create` waits until the nodes have stored the change, but `POST /v1/tokens` answers at once.

**Not fixed, and no fix was tried.** A token could carry the version of the table that created it, so that a node with an older table answers `not_serving`.

**Test.** `tests/bugs/new_token_refused.py` is the expected failure. With links of 20 ms, ten of ten new tokens are refused, on `7b5c920` too.
