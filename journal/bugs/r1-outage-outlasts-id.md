# R1. A payment ran twice after a long outage

**How it showed.** A payment was answered *saved* as its partition stopped for longer than `request_ttl_s`. On its return the partition ran the payment and dropped
its record in the same replay. A look-up found nothing, and the repeat paid again (`outage_outlasts_id.py`).

**Cause.** A record aged by log time from its epoch, and log time runs on while nobody can learn an outcome. There were three cases: the request had not run, because
its partition was down; it had not run, because it waited for another partition; or it had run just before an outage, and its answer was lost.

**Fix.** Records age only by *service marks* (`model/src/ageing.rs`). Every nine seconds a lane's leader writes for how long each of its partitions has served, and
the mark reaches the replicas in their slice, so all judge alike. The mark also holds
[the records that an outage elsewhere concerns](h16-records-doubled.md). At first it held all that were made before the outage.

Ageing from the first watermark that covers a record would miss the third case, and would tie a record's life to the interval between checkpoints. Stopping one clock
for the whole partition would let a healthy partition's records grow for as long as another is down.

**Tests.** The stories of `crates/sim/tests/ids.rs`, and the unit tests of `ageing.rs`. The four stories of payments fail if records expire by log time.

**Found by attacking the fix.**

- With a lane's majority lost, the logs fill, and then repeats and look-ups are refused although no partition is down. Records went on ageing, because the test for a full log used a size that
  gateways never let it reach. A partition now does not serve while its lane's log, or the epochs, may refuse requests and have not been trimmed for 5 s
  (`a_payment_just_before_the_logs_fill_up_behind_a_lost_majority_runs_once`).
- A sequencer that restarted took a running outage for a new one, and so held another lifetime's records each time. One that slept through a break in an outage held too few. A hold no longer depends
  on when an outage began (`sequencers_that_restart_during_an_outage_hold_the_same_records_as_before`).
- A mark held for all of its nine seconds, so outages in close succession stopped ageing everywhere. A mark now ends when its hold changes (`records_age_between_the_outages_of_a_partition_that_keeps_failing`).
- `a_copy_behind_slow_requests…` paid just as it killed a partition, so its id was no longer forgotten and it could not fail. It now pays later, and checks that the id is forgotten.

**A repeat that is refused.** A request that deposited on a partition that was already down ran, and its record aged. Once the kept deposits had filled their share, its repeats were refused,
and the first one after the outage paid again. The class is wider: a gateway cannot tell a repeat from a new request, so any refusal that lasts can outlast a record. Now every refusal that may be
retried is preceded by a *recall*, if the caller gave an id (`gateway/recall.rs`). That leaves the ways in which a recall fails:

| The recall | Why the id still runs once | Story in `ids.rs` |
|---|---|---|
| is needed, for a dead partition or a stuck key | it gives the outcome | `a_deposit_on_a_partition_that_is_already_down…`, `a_repeat_learns_its_outcome_while_its_key…` |
| would come after the request's timeout | the request stops waiting 400 ms before its timeout, or half way if that is later | the first of those |
| finds the id's partition down, or no epochs | no mark is written | `a_payment_just_before_an_outage…` |
| finds the id locked by a stuck copy | the mark holds that record's bucket | `a_record_does_not_age_while_a_repeat_of_it_is_stuck` |
| finds a full log, in any lane | no mark is written anywhere. Sequencers broadcast that their log is full | `a_payment_just_before_another_lanes_log_fills_up…` |
| is shed, in its own token's flood | it has a flow of its own, and up to 32 of a token's are under way at each sequencer, so some of a caller's tries get through | `a_repeat_learns_its_outcome_while_its_like_are_shed` |

A repeat that is shed without a recall [renews its record](r1-shed-repeat.md).

**Cost.** A new kind of log entry, and a field in slices, checkpoints, replicas' reports and sequencers' broadcasts. Records live up to 19 s longer, which is 3% more memory.
Nothing ages while any lane has a full log. The quota of records still bounds memory then, by refusing writes. The refusal of a request with an id takes a trip through
the log, of some 40 bytes. Such a request waits for admission up to 400 ms less.

Up to 6 s at the start of a wait do count. They come out of the 20 s by which a record outlasts `request_ttl_s`.
