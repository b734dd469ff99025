# R1. A repeat that was shed for an id's whole life ran again

**How it showed.** A payment's answer was lost. Its caller asked again every second, each time just behind a burst of its own token, and was refused. After `request_ttl_s` a try was admitted, and paid again.

**Cause.** Only 32 of a token's shed requests get a [recall](r1-outage-outlasts-id.md) at a time, and those that are refused for the sequencer's memory, in its queue, or as `late` get none. Nothing told the
record's partition that its caller was still asking.

**Fix.** Whenever a gateway answers without an outcome, it notes the request's id. Ten times a second it sends those to their replicas, outside the log (`gateway/reminders.rs`). A replica reports the buckets of
the ids that it has on record, until a service mark *renews* them: their age is 0 again. Only the asking token's records are renewed. Most of a flood's ids have no record, so a flood keeps next to nothing.

Three simpler ways were weighed. To stop a token's ageing while it is shed turns any lasting overload into a full quota, and so into an outage. To recall every shed request makes a flood as dear to refuse as to run, and recalls
can be shed too. To require a date breaks plain `curl`, and does not help a new process that dates its repeat afresh.

**Tests.** In `crates/sim/tests/ids.rs`: `an_undated_repeat_that_is_shed_at_every_try_runs_once`, which was the expected failure, `a_record_that_is_asked_for_in_vain…` and `a_repeat_among_more_refusals…`.
`replicas_agree_on_renewed_records_however_they_catch_up` renews records beside six faults. `ageing.rs`, `records.rs` and the frontend's `queue.rs` have unit tests. `shed_repeat.py` does it with real processes, and pays twice on `082b1e37`.

**Found by attacking the fix.** A token's first renewal during an outage made every bucket that the outage held look changed. All tokens' held records were then copied and stored again in one turn, on every replica at once.
A bucket is now written anew only if it has a record to drop (`one_tenants_renewal_does_not_have_all_that_an_outage_holds_stored_again`). That also spares a replica the same work after a restart.

**Cost.** Eight bytes to each of three replicas, and a probe of their index, for each request with a chosen id that gets no outcome. The clients' own random ids cost nothing. A renewal also keeps the token's
other records of the same 2,000th of a life. At first, a burst of refusals renewed all of a token's records on a partition, which was [H20](h20-bursts-keep-records.md).
A renewed bucket is charged 256 bytes only once it is old, so a full share can be passed by half a megabyte. Expired records are dropped up to 0.3 s later.

## What is left

A caller may not be heard for a whole `request_ttl_s`: it is down or cut off, it reaches only a sequencer that is cut off from the id's replicas, or its token has used all its memory in the API, which then reads no more of its requests.
If its next try has no first date, that try runs again. No cluster with bounded storage can prevent it:

1. Let callers run *n* requests out of 2*n* possible ids, and then stay unheard. There are more than 2^*n* ways to choose them.
2. For a large enough *n*, two of those choices leave the cluster in the same state. Some id ran in the first and not in the second.
3. Now a request with that id arrives, without a date. The cluster does the same in both cases. Either it runs the request, which is twice in the first case, or it never runs a new request in the second.

So a record must end, unless the caller says when it began, as [a date](r7-held-copy.md) does. This breaks no promise. Promise 6 has always been for ten minutes, and for a repeat that reaches a sequencer in that time, and the API has always
said that a later repeat may run again. But a caller who keeps asking is not told that it went unheard, so R1 stays open. `known_issue_r1_…` in `ids.rs` asks through a sequencer that is cut off, and `unread_repeat.py` is refused unread.

The proof does not quite cover the unread request, since the sequencer knows at least its token, and could have all that token's records renewed. That is what a gateway once did with too many ids, and [H20](h20-bursts-keep-records.md) shows the result:
a single unread refusal in each life would end with all the token's writes refused. So it was not built.
