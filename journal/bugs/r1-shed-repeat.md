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

## A repeat that was refused unread

A request whose token had used its share of the API's memory was refused before it was decoded, so it renewed nothing. `unread_repeat.py` pays twice on `a825a243`.

To renew all of that token's records would fill its quota, as in [H20](h20-bursts-keep-records.md). But a refused body is read anyway, in order to be discarded. A scanner now picks the id from it on the way, in JSON or protobuf, and keeps under 2 KB
(`frontend/unread.rs`). An id in the query is noted too, and so is that of a request which a pipeline has no room for, or which gets `not_serving` or `date_ahead`. The core passes them on like any other.
Up to 78,000 of one token's ids wait for the core's next turn. More arrive only if it stalls under a flood, and then that renewal is lost, as one can be on the network (`known_issue_r1_…` in `queue.rs`).
At first a look-up over HTTP, whose id is in its path, was missed (`the_core_hears_the_id_of_a_look_up…`).

The script is now clear. `the_core_hears_…` in the frontend's `isolation_tests.rs` try each way of being refused, and fail if the id is not noted. The cost is one pass over a refused body, up to its id. A pipeline that was flooded while its token had no memory left refused only 35,000 requests a second, far below what H20 reckons with.

A sequencer that does not serve needed no change. `an_undated_repeat_through_a_sequencer_that_does_not_serve_runs_once` hangs its disk, and cuts it off from its lane, from all sequencers, and from all that is sent to it.

## What is left

A caller may not be heard for a whole `request_ttl_s`. It is down or cut off. Or it reaches only a sequencer that has no way to the id's replicas, which includes one that has yet to join the cluster or to hear of its token.
Or its client is told [no time](r7-held-copy.md), and sends nothing.
Or its id is never read: it stops sending the body once it is refused, or its token has no memory left even for a refusal, so that the connection or pipeline is closed. To read on would break the promise of bounded memory.
If its next try has no first date, that try runs again. No cluster with bounded storage can prevent it:

1. Let callers run *n* requests out of 2*n* possible ids, and then stay unheard. There are more than 2^*n* ways to choose them.
2. For a large enough *n*, two of those choices leave the cluster in the same state. Some id ran in the first and not in the second.
3. Now a request with that id arrives, without a date. The cluster does the same in both cases. Either it runs the request, which is twice in the first case, or it never runs a new request in the second.

So a record must end, unless the caller says when it began, as [a date](r7-held-copy.md) does. This breaks no promise. Promise 6 has always been for ten minutes, and for a repeat that reaches a sequencer in that time, and the API has always
said that a later repeat may run again. But a caller who keeps asking is not told that it went unheard, so R1 stays open. `known_issue_r1_…` in `ids.rs` asks through a sequencer that is cut off.

That this sequencer knows the id changes nothing. The argument holds for the rest of the cluster, which has heard no request, and forgets. The sequencer knows only that the id was asked for, which is so in both cases.
It could refuse that id for ever after, though it may never have run, but the next try can go to another sequencer while the cut lasts. And if the others kept all records for as long as one sequencer is silent, a single dead machine would fill every quota.
