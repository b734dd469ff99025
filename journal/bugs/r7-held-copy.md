# R7. A copy that was held on its way ran again

**How it showed.** A payment was sent directly, and through a proxy that stalled for longer than the id's life. Both copies paid (`held_repeat.py`).

**Cause.** A copy's deadline counted from its arrival at the sequencer's machine. Nothing said when it was sent.

**Fix.** A request can carry `sent_after_ms`, a log time that its caller knew before the first attempt. Any record of it was made later, and so lives until at least that date plus
`request_ttl` and `copy_lifetime`. If the copy's deadline is beyond that, the gateway sends a recall in its place, as it does [at a quota](r5-refused-repeat.md). That gives the answer
on record, which [an outage](r1-outage-outlasts-id.md) may have kept, or else `too_old`. A sequencer that is behind gives an early deadline, and the log enforces that.

Shortening the copy's deadline would have been simpler. But a batch has its members' earliest deadline, so any caller could have made others' requests expire.

The clients hear the time in descriptions, statuses and answers. They date a request afresh until a copy may have run, so a client that knew only an old time loses one round trip.
A change to a module with version 0, or to a token, is checked against its date after its read of the catalog.

**Two holes in the first version.** A client that had been frozen, or had met only a replica, sent its first copy with an old date. If that copy got no answer the date was fixed, and a fresh request
could not run anywhere. Now the first copy waits up to 2 s for a status. And clients kept the greatest time, so after a cluster was rebuilt their dates lay in the future and protected nothing, as did
a time of day given by mistake. Now a serving sequencer's status replaces the time, and a date far ahead is refused. Each client has a test of each hole, and the frontend has `a_date_that_the_log_has_not_reached_is_refused`.

**Tests.** `a_copy_that_is_held_on_its_way_for_any_time_never_runs_again` in `crates/sim/tests/ids.rs` fails without the fix. The simulator dates a third of its requests, and the audit lets none
of those run twice, however late. `changes_that_were_held_on_their_way…` in `control.rs` uses real processes, and each client has a test that a request keeps its date.

**Cost.** About 6 bytes in each request and gRPC answer, a header over HTTP, and a new refusal. Only dated requests are protected. A client does not remember earlier calls, so a second call
under one id has a later date: if that call's copy is held beyond the first record's life, but not beyond `request_ttl_s` from its own date, it still runs again (`held_second_call.py`). Over HTTP or plain gRPC, a caller
can keep the first date.
