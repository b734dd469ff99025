# R7. A copy that was held on its way ran again

**How it showed.** A payment was sent directly, and through a proxy that stalled for longer than the id's life. Both copies paid (`held_repeat.py`).

**Cause.** A copy's deadline counted from its arrival at the sequencer's machine. Nothing said when it was sent.

**Fix.** A copy can carry `sent_after_ms`, the log time at which it was sent, and its deadline is then at most `copy_lifetime` after that. A record outlives `request_ttl` by just that much.
So a repeat that is dated within `request_ttl` of the first run finds the record or expires, however long it is held. A batch has its members' earliest deadline, so a copy that has less than
half of its lifetime left is replaced with a recall, as it is [at a quota](r5-refused-repeat.md). That gives the answer on record, or else `too_old`.

The clients hear the time in statuses and answers, and date each copy afresh. But they give no date over `request_ttl` after that of the first copy that may have run. If a call ends
without an outcome they remember that date for the id, and a caller can take it to another process.
A change to a module with version 0, or to a token, is checked against its date after its read of the catalog.

**Two holes in the first version.** A client that had been frozen, or had met only a replica, sent its first copy with an old date. If that copy got no answer the date was fixed, and a fresh request
could not run anywhere. Now the first copy waits for a status. And clients kept the greatest time, so after a cluster was rebuilt their dates lay in the future and protected nothing, as did
a time of day given by mistake. Now a serving sequencer's status replaces the time, and a date far ahead is refused. Each client has a test of each hole, and the frontend has `a_date_that_the_log_has_not_reached_is_refused`.

**Three more holes.**

- At first the date was that of the first attempt, and a copy could run for a whole `request_ttl` after it. A second call has a date of its own, so its held copy could outlive the first call's record
  (`held_second_call.py`). No client can remember another's calls. So the window was shortened, which needs no memory.
- A change to a token accepted a date in the future, and `lockstep token` gave none if no sequencer served. The first is refused, and the second is always dated.
- A client sent an old date after waiting 2 s for a status, or after its machine was suspended, which stops the monotonic clock. If that copy got no answer, a fresh request ended *unknown*. Now only the status
  of a sequencer that serves tells the time. Its age counts from when it was asked for, and by the wall clock too. Without one, the request is not sent, and ends *refused*.

**What no client can do.** Let a client be stopped for an hour, in a way that none of its clocks shows or just after it has looked at them, and let its one copy get no answer. If it was stopped before the copy left,
the request has not run. If it was stopped just after, the request may have run, and its record is gone. The client sees the same in both cases, and so does the cluster from then on. To run the request
would pay twice in the second case, and *refused* would be false. So *unknown* is the only true answer, as it is for any copy that is lost with its record.
That part stays open, as `known_issue_r7_…` in `crates/client/src/pending.rs`.

**Tests.** `a_copy_that_is_held_on_its_way_for_any_time_never_runs_again` and `nor_does_the_copy_of_a_second_call…` in `crates/sim/tests/ids.rs`. The simulator dates a third of its requests, some copies afresh, and the audit lets none
of those run twice, however late. `changes_that_were_held_on_their_way…` in `control.rs` uses real processes, and so does `late_repeat_by_command.py`. Each client has tests of the last date, of a remembered one, and of hearing no time.

**Cost.** About 6 bytes in each request and gRPC answer, a header over HTTP, and a new refusal. Only dated requests are protected. A copy that takes over 10 s to arrive must be sent again, and a caller can shorten its batch's deadline
from 20 s to 10 s. A new client's first write waits for a status. While no sequencer serves, writes of a client that has not heard the time for five minutes are refused as `unreachable`. A client keeps up to
200,000 ids that have no outcome, and does not run them again once `request_ttl_s` has passed.
