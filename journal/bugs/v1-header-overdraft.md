# V1. Any one token shut out all others, and could not be revoked

**How it showed.** A token made four calls with paths of 60 KB on each of 200 connections, and read no answer. All checkout was refused, and so was the root token's
revocation (`tests/bugs/header_overdraft.py`).

**Cause.** A call was charged for its headers without asking for room, and kept that charge when it was refused. One account could so pass the whole pool, which left
every other token a quota of nothing. Callers without a token could do the same to their shared account. Administrators drew on the same pool as everybody else.

**Fix.** A call now finds room for all that it holds, or is refused and drops its headers (`frontend/net/call.rs`). A connection has paid for four refusals or health checks.
Further ones need room, or the connection is closed. A pipeline's unsent refusals are counted against what the stream has reserved, and not charged again on top.
Two small pools lie outside the tokens' pool, one for status and metrics and one for administrators alone (`frontend/shares/tenants.rs`). They are taken from the room for
strangers' calls, so no token's share has changed.

**Test.** In `frontend/tests/abuse.rs`: `long_paths_cannot_overdraw_a_token`, `callers_without_a_token_cannot_overdraw_their_account_or_fail_a_health_check`,
`status_metrics_and_administration_are_served_when_the_pool_is_full`, `no_number_of_other_tokens_takes_an_administrators_room` and
`the_refusals_of_a_pipeline_fit_in_what_it_has_reserved`.

**Cost.** Calls without a token have a quarter of their former room. An administrator's deploys and other transactions still draw on the tokens' pool: if very
many hostile tokens have filled it, revoke them first.

**Two holes in the first fix.** Roll-backs and disabling found no room either, and an open cluster has no token to revoke first (`tests/bugs/rollback_without_room.py`). They
now have the administrators' room (`frontend/access/guard.rs`, `client/urgent.rs`). And an administrator's connection without room was the first to give way to a crowd of silent
strangers. It is now the last: `a_crowd_of_strangers_does_not_push_out_an_administrator_who_has_no_room`. A flood can still cut a handshake short, before any token is shown.

**A third hole.** A change to the catalog begins with a read, which any partition can answer. While a flood kept all of them behind, that read was held for 400 ms and then refused as `overloaded`,
like any other request. An administrator's now goes to a partition that is only behind, and waits its turn there (`gateway/admission.rs`). The test is in `crates/sim/tests/remedies.rs`. The remedy still takes as long as that
backlog: on four starved cores, `make hostile` saw 0.9 to 3.3 s, and 0.7 to 1.1 s on `826ebbd`.
