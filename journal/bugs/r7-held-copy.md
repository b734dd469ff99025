# R7. A copy that was held on its way ran again

*Superseded by [dated ids](../ids-in-the-clients.md). The clients no longer ask the time or date their copies.*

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

**What no client can do.** A client takes a date, sends one copy, gets no answer, and then finds that an hour has passed. Compare two runs:

1. It was stopped just before the copy left. The copy was lost, or came too late to run.
2. It was stopped just after. The copy ran, its answer was lost, and its record has since expired.

The client has seen the same in both, whatever clocks it has, since no reading of a clock is simultaneous with sending. The cluster has [forgotten the difference](r1-shed-repeat.md#what-is-left). To run the request would pay twice
in the second run, where *refused* is false too, and an outcome would be false in the first. So *unknown* is the only true answer. If the stop came during the call, that breaks no promise: the call's time was up.

**A stop before the call.** The argument did not excuse a stop that came *before* the call, and that neither clock showed. The call had all its time, and still ended *unknown* if its first copy was lost. Once that copy has left, the
argument applies. So the time must be heard after the call has begun, and all three clients now wait for that (`clock.rs`, `clock.go`, `_clock.py`). They no longer judge the age of a time by any clock. The commands use the Rust client, and `lockstep token` always asked afresh.

A full status waits for the core, and grows with the cluster. So the question is `GetStatus` with `time_only`, which any token may ask, and which has room outside its share. The API's thread answers it, and says whether the sequencer has been in touch with the epoch log in the last 5 s,
so an election delays nothing. Writes that wait together share a question. It goes to the sequencer that answered the last, and to another after each 30 ms of silence.

At first the time had to have *moved* in those 5 s. But it stands still while there is [no room for idle epochs](v8-untrimmed-epochs.md), and then the clients sent no write at all, not even one that would have
committed, and a roll-back waited 10 s. `time_stands_still.py` shows that with real processes, and `log_clock.rs` has a unit test.

**Tests.** `a_copy_that_is_held_on_its_way_for_any_time_never_runs_again` and `nor_does_the_copy_of_a_second_call…` in `crates/sim/tests/ids.rs`. The simulator dates a third of its requests, some copies afresh, and the audit lets none
of those run twice, however late. `changes_that_were_held_on_their_way…` in `control.rs` uses real processes, and so does `late_repeat_by_command.py`. In each client, `a_write_is_dated_by_no_time_that_was_asked_for_before_it_began` lets an hour pass unseen, and fails without the question. Each also has tests of the last date, of a remembered one, and of hearing no time. The Rust client's, and those of a token's date, fail when their checks are taken out.

**Cost.** About 6 bytes in each request and gRPC answer, a header over HTTP, and a new refusal. Only dated requests are protected. A copy that takes over 10 s to arrive must be sent again, and a caller can shorten its batch's deadline
from 20 s to 10 s. Once no epoch leader has been heard for 5 s, the clients' writes are not sent, and are refused as `unreachable`. A client keeps up to
200,000 ids that have no outcome, and does not run them again once `request_ttl_s` has passed.

The question was measured with `lockstep bench` on two partitions and three cores of a busy machine, twice each way:

| | without | with |
|---|---|---|
| 2,000 trades a second: median, ms | 4.4, 4.2 | 5.2, 4.6 |
| the servers' CPU, s | 5.0, 5.0 | 6.0, 6.2 |
| 30,000 a second: median, ms | 6.2, 6.2 | 6.9, 6.5 |
| the servers' CPU, s | 8.9, 9.1 | 10.9, 10.7 |
| 100,000 a second, an overload: thousands committed of 500 | 458, 434 | 447, 414 |

A client that writes one request at a time makes two calls for each.

With every sequencer paused, a write is now refused unsent, where it used to end *unknown*. `clients/cases.json` checks that, and gets its *unknown* by pausing a majority instead.
Both cases wait until the processes have really stopped: on two busy cores, a small server still answered after 31 of 300 `SIGSTOP`s.

## What is left

The sequencer's word can be stale too. It may have been stopped as well, and then either its clock hid that, or it is working through old messages. A client that ran on meanwhile has turned to another sequencer, so both must wake together.
`known_issue_r7_…` in `crates/client/src/pending.rs` shows what follows from such a date.

Until they hear from a majority, the two cannot tell that run from one without a stop. So the only remedy is to put something through the log before every write.

**That was built, and undone.** A sequencer told the time only once an empty read had committed which it had submitted after the question. Questions that waited together shared one.

| | from the API's thread | through the log |
|---|---|---|
| 2,000 trades a second: median and p99, ms | 3.9, 6.7 | 13.4, 29.2 |
| 30,000 a second | 5.9, 15.7 | 14.8, 38.6 |
| with the only partition just paused, a write is | sent, and commits later | refused unsent (`refused_after_unknown.py`) |

Every write took three commits' time, since it waited for the read under way, then for its own, and then ran. And whatever held up that read kept all writes from being sent. That is worse than a true *unknown* after so rare a stop.
A second build waited only until the read was *saved*. The median at 2,000 a second was still 14.2 ms against 5.3. And once the partition was known to be down, a write waited out its whole timeout for `unreachable`, where it is promised `partition_unavailable` at once.
