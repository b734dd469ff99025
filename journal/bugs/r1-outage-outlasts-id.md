# R1. A payment ran twice after a long outage

**How it showed.** A payment was answered *saved* as its partition stopped for longer than `request_ttl_s`. On its return the partition ran the payment and dropped
its record in the same replay. A look-up found nothing, and the repeat paid again (`outage_outlasts_id.py`).

**Cause.** A record aged by log time from its epoch, and log time runs on while nobody can learn an outcome. There were three cases: the request had not run, because
its partition was down; it had not run, because it waited for another partition; or it had run just before an outage, and its answer was lost.

**Fix.** Records age only by *service marks* (`model/src/ageing.rs`). Every nine seconds a lane's leader writes for how long each of its partitions has served, and
the mark reaches the replicas in their slice, so all judge alike. While a transaction has been stuck, or any partition down, for over 5 s, the mark also holds
the records that were made until then. Later records age as usual, which bounds memory.

Ageing from the first watermark that covers a record would miss the third case, and would tie a record's life to the interval between checkpoints. Stopping one clock
for the whole partition would let a healthy partition's records grow for as long as another is down.

**Tests.** The stories of `crates/sim/tests/ids.rs`, and the unit tests of `ageing.rs`. The four stories of payments fail if records expire by log time.

**Found by attacking the fix.**

- With a lane's majority lost, the logs fill, and then repeats and look-ups are refused although no partition is down. Records went on ageing, because the test for a full log used a size that
  gateways never let it reach. A partition now does not serve while its lane's log, or the epochs, may refuse requests and have not been trimmed for 5 s
  (`a_payment_just_before_the_logs_fill_up_behind_a_lost_majority_runs_once`).
- A sequencer that restarted took a running outage for a new one, and so held another lifetime's records each time. One that slept through a break in an outage held too few. Sequencers now broadcast
  when each outage began (`sequencers_that_restart_during_an_outage_hold_the_same_records_as_before`).
- A mark held for all of its nine seconds, so outages in close succession stopped ageing everywhere. A mark now ends when its hold changes (`records_age_between_the_outages_of_a_partition_that_keeps_failing`).
- `a_copy_behind_slow_requests…` paid just as it killed a partition, so its id was no longer forgotten and it could not fail. It now pays later, and checks that the id is forgotten.

**Still open.** A record that is made during another partition's outage is not held. If its request deposited on that partition, its repeats are refused once the kept deposits fill their share,
and an undated repeat after the outage pays again (`known_issue_r1_…` in `ids.rs`). A dated one does not. No fix has been tried yet. The records that an outage holds can also fill a quota, which is known issue H16.

**Cost.** A new kind of log entry, and a field in slices, checkpoints, replicas' reports and sequencers' broadcasts. Records live up to 19 s longer, which is 3% more memory. During an outage, and for one
`request_ttl_s` afterwards, healthy partitions keep up to twice their usual records, which at peak load needs a budget of 1 GiB. They did so before only while a transaction was stuck. As before, they keep more if further transactions keep getting stuck. Each new outage holds all the records
of its moment, so a partition that is down most of the time, but keeps coming back, slows ageing everywhere. Nothing ages while the feeding lane has no leader or a full log.
In both cases the quota of records still bounds memory, by refusing writes.

Up to 5 s at the start of a wait or of another partition's outage do count. They come out of the 20 s by which a record outlasts `request_ttl_s`.
