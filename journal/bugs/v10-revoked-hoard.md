# V10. A revoked token kept its connections

**How it showed.** Three tokens were stolen and revoked in turn. Their idle connections still held most of the API's memory (`tests/bugs/revoked_hoard.py`).

**Cause.** A revocation ended pipelines and refused new calls, but nothing closed a connection, or a call whose answer waited behind a shut window.

**Fix.** A connection remembers the tokens that it has carried. Once one is revoked, the connection goes on for 5 s, so that its callers are told why they fail. It is then
asked to go away, and closed 5 s later (`frontend/net/connection.rs`).

**Test.** `a_revoked_token_loses_its_connections_and_all_that_they_hold`, in `frontend/tests/abuse.rs`.

**Cost.** On a connection that a proxy shares between tokens, a revocation also cuts the other tokens' pipelines. A request of the revoked token that takes over 10 s
loses its answer.
