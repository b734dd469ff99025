# V15. All attacks together get checkout refused

**How it showed.** `make hostile SECONDS=180` failed on an idle machine, on `f1a6d79c`. With all attacks together, 3,277 of 130,800 trades were refused, nearly all as `overloaded`,
and a roll-back took 4.8 s. `discovered` alone gave a p99 of 160 ms. `082b1e37` had passed the run before ten attacks were added.

The new attacks found the hole, and the later fixes did not make it. In 32 s of today's attacks together on 16 cores, `082b1e37` failed 16,765 trades and `f1a6d79c` 627.
That is one run of each, and the first had a quarter of the cold rows.

**Cause.** Each refusal of a trade was logged in that run of `f1a6d79c`. All `overloaded` ones came from a partition's gate, as over checkout's own share, and none from the gate for locks.
The attacks kept the wait behind the gate above 50 ms, so it slowed to 1/128 of its pace: eight times for the wait, and 16 times that it had learned.
A token whose light requests take under 1/32 of the time is to be spared the learned part. But it was spared only in the backlog. Its turn in the fair queue was still charged in full,
so it got no more than the flood did. And it had to wait until the flood's grants had drained, which at that pace takes 128 ms for each millisecond.

**Fix.** Such a flow's share is charged as its backlog is, and it has room beyond that of trickles (`sequencer/gateway/gate.rs`). Nothing changes while no slowdown has been learned.

**Test.** `a_few_light_requests_are_spared_a_learned_slowdown_beside_a_flood_too`.

**Cost.** While a gate is slowed, a flood's light requests get their 1/32 sooner too, and its backlog can reach 30 ms, where it was 20.

## Two holes in that fix

**How they showed.** In a unit test of a gate at its slowest, a token's occasional heavy request waited for 6 or 7 s beside light floods. Before the fix it had not waited.

**Cause.** Spared flows may fill the backlog beyond the room of all others. A round of grants judged all of a token's flows before the first had used up its floor, so 200 procedures had 200 floors.
And the floors of more than four tokens added up to more than the gate drains.

**Fix.** A flow is judged again when its turn comes. With more than three floors in use, each shrinks, so that together they stay under the slowest drain.
More sequencers buy nothing, since a partition's gate has one keeper.

**Tests.** `a_flood_of_many_procedures_has_only_one_floor` and `the_floors_of_many_tokens_do_not_shut_out_the_flows_that_are_not_spared`.

**Cost.** Beside floods from many tokens, a modest token is spared less. With 32 of them, the heavy request still waited 1.8 s in that test.

## Trades were refused as `hot_key`

**How it showed.** On an idle machine, `a825a243` refused 24 trades as `hot_key` with all attacks together.

**Cause.** A request takes all its locks when it is admitted, and keeps them while it waits for its own token's share of the disk, or behind that token's other requests.
The attack `locks` names thousands of checkout's keys. They are reported as stuck, and a trade that writes one was throttled for 400 ms and then refused, though it was the only one that waited.
The simulator shows this with one wide read and a slow disk. What the attacks' requests waited for in the real run was not recorded.

**Fix.** Unless there is an outage, a few light requests wait for a stuck key until their timeout (`sequencer/gateway/throttle_queue.rs`). They hold no locks meanwhile.
To admit them instead would let stuck locks spread without bound behind an outage that has not been noticed.

**Tests.** `a_trade_waits_out_another_tokens_long_lock_and_is_not_refused`. `a_crowd_behind_a_long_lock_is_still_refused_whether_it_wants_one_key_or_many` shows that the bounds hold.

**Cost.** If the key stays locked, the refusal comes at the timeout, and no longer after 400 ms.

## Discovered keys were neither bounded nor charged

**How it showed.** Beside `discovered`, checkout's p99 was 50 ms in one idle run and 160 in another. In the simulator, such a flood left a sequencer with 226 MB of unread messages.

**Cause.** A query's allowance bounded the rows that it had read, but not the keys that it had touched, so one carried 4 MB. Its sequencer's gate charged nothing for a hop,
and nothing for declaring the keys. Nearly all the grown calls were refused after that work, so they never paid.

**Fix.** A query carries only the touched keys that its allowance covers (`executor/recon.rs`). A heavy query pays the sequencer's gate for its allowance once, and for what each later hop carries,
and a heavy call pays three times for the bytes by which it grows, once for each replica that sent them (`sequencer/gateway/admission.rs`). The bound alone did not make the story pass.
In one run each of `bin/hostile --seconds 30 --attacks discovered`, with all twelve nodes on four shared cores, 88 trades failed, where 7,351 had before. The roll-back took 0.5 s, and not 2.2.

**Tests.** `a_query_carries_no_more_touched_keys_than_its_allowance_and_the_call_still_gets_them_all` and `calls_that_discover_large_sets_of_keys_pay_for_them`.

**Cost.** A call that touches over 512 keys at once needs one stale run more. Heavy queries find their gate busy sooner, and then give way to stale runs.

## Late epochs shortened rests

A long run's rest is cut to the time from its ordering to its result. The gateway took its least delay for ordering off that time, so one that always heard of epochs late gave the whole rest back.
It now takes off at most a round trip. In `a_sequencer_that_hears_epochs_late_does_not_spare_a_token_its_rests`, a token had 49 long runs, and now has 28.
The cost is a slightly longer rest where ordering really takes longer than that.

## A large module was dropped while in use

The cache dropped the module whose size times its age was greatest, so a large one in use went before many small idle ones. Modules that have not been used during the last four compilations now go first
(`procedure/sandbox.rs`). Test: `a_large_module_that_is_in_use_outlasts_small_ones_that_are_not`. The cost is that a small module which is seldom used goes sooner.

## Still open

On an idle machine, `a825a243` had only the first fix. It refused no trade as `overloaded`, and its roll-back took 0.95 s. It still failed, with a p99 of 101 ms beside all attacks.
With all the fixes, `dd03634` [passes there](../figures/hostile-tenants-after-fixes.txt): no trade failed, the worst p99 was 80 ms, and the roll-back took 1.8 s. That is one run, and `hostile_together.py` repeats it.
With `--delay-ms 3` no trade failed either, but the p99 was 119 ms overall and 156 ms beside `discovered`, and the roll-back took 4.3 s. `tests/bugs/hostile_few_cores.py` is the expected failure.

- The attacks' locks on checkout's keys still hold some trades for seconds. To end that, a request would have to give up its read locks before it has run.
- The attacks' loads got checkout throttled for its own share of the disks, though not refused.
- In the run of 32 s, on 16 cores that other work had overloaded, 429 trades still failed. Partitions kept being taken for unavailable, and trades were again refused at their gates, with no learned slowdown in the samples.

## Three faults in these fixes

Each was shown in the simulator, and its test in `crates/sim/tests/checkout.rs` fails without the fix.

- **Honest discovery collapsed.** Every heavy hop paid for its whole allowance, 256 KiB, though it carried a few kilobytes. Queries were then cut off, and their calls found one key with each stale run.
  At ten calls a second that each follow 300 keys, the median rose from 0.29 s to 4.8 s, and at twenty, 50 of 80 were refused. Now only the first hop pays for the allowance, and the times are as before (`honest_calls_that_take_many_hops_…`).
  Such a load still collapses at forty calls a second through one sequencer, as it does with no charge for hops. The run of `discovered` on four cores was made before this change.
- **One waiting trade got its token's other requests refused.** Its time behind the lock counted towards the next reason to wait. So a failover seemed to have lasted too long as soon as it began, and
  674 of 1,500 requests on other keys were turned away. Such a wait now starts afresh, as does one for a compaction (`a_trade_that_waits_for_a_long_lock_…`).
- **8,192 requests of a token could wait until their timeout,** 32 for each of 256 keys. That is twice the calls that a connection may have, and more than the token's memory at the smallest budget.
  The bound is now 256 in all (`crowds_behind_many_long_locks_…`).
