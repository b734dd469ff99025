# T1. A sent log passed its share

**How it showed.** In seeds 2994 and 7003212 of `826ebbd`, a replica kept over 100 KB of row sets with a share of under 7 KB. The workload has rows of 40 KB.

**Cause.** Mostly the system. Each account, which is a receiver and a token, has a part of a reserve. But an account that had not used its part could add a row set of any size. So a full log took one more row set
for each account. [V13](v13-loans-to-every-host.md) had closed that only for row sets above 64 KiB, and only between different receivers.

**Fix.** One rule for all row sets (`SentLog::has_room`): while earlier epochs fill the room, a row set is added only if it fits in its account's part. As before, a receiver that cannot checkpoint does not count.

**Tests.** `many_accounts_do_not_each_get_one_row_set_beyond_the_share` in `sent_log.rs`, and `light_loans_to_many_hosts_stay_within_the_sent_logs_share` in `crates/sim/tests/retention.rs`, which also plays both seeds' scenarios.
The check is unchanged.

**Cost.** While another token has filled the log, a row set that is larger than its token's part waits for a round of checkpoints. With the default budget and 200 accounts, a part is 160 KB.

**What is left.** As for V13: the rows of one epoch, and what is sent to a receiver that cannot checkpoint. A task cannot wait for its own epoch. The check allows 96 KB for that, and one epoch
can lend a row of 40 KB several times. With three tokens, 2 of about 500 redraws of scenario 2994 failed, and 70 later ones passed.

## Epochs that a checkpoint left open

**How it showed.** Of 5,000 fresh seeds, two failed, both by this bound. Seed 501714 kept three row sets of 35 KB, for two epochs that the receiver's checkpoint had left open.

**Cause.** A task did not wait for the open epochs of its own receiver, since they may be stuck for a whole outage. But any busy receiver leaves some open, and each account could then add one more row set.

**Fix.** That exception is gone. An outage is covered by the rule for receivers that cannot checkpoint.

**Test.** `epochs_that_stay_open…` in `sent_log.rs`, the first of which was an expected failure. Over 150 draws of that scenario, the log passed its share by more than one such row set once, and four times before.

**Cost.** If an outage finds the log full, a row set that is larger than its token's part waits up to 4 s, with its locks held: 3 s until its receiver counts as stalled, and then for the next watermarks. Those for other receivers already did.
In 25 simulated outages, with 28 MB stuck in a share of 32 MiB, another token's read of 5 MB for the same host took 2 to 3.25 s. Before, it took at most 0.25 s.

## A move's pages

**How it showed.** With moves, more seeds failed by this bound. In seed 80409 a restarted replica kept three pages of 40 KB, of three epochs, with a share of 6 KB.

**Cause.** A page asked for no room, since a replica asks for a step only if it has some. But one replica's wish puts the step in the log for all three. A sibling that catches up gets many steps
before the watermarks that made room for them. The first guess, that batches put more large loans in one epoch, did not explain this seed, and was not measured.

**Fix.** A page waits while earlier epochs fill the room (`SentLog::has_room_for_page`). Billing it to a token was rejected, since that token's requests would be throttled for a move.

**Test.** `a_source_replica_that_catches_up…` in `crates/sim/tests/moves.rs`. Without the fix it keeps 364 KB with a share of 32 KB.

**Cost.** A handover that finds the log full waits for a round of checkpoints, and its slots stay locked at the target meanwhile.

## What cannot wait

Three ways past the share remain, and [the cache gives way](t1-last-kinds.md) to them.

- **One epoch's row sets.** The receiver can free none of them until it has them all, so a task that waited would wait for ever. Of 1,500 seeds on `825f7a10`, one failed so: 71101, with three loans of 37 KB.
- **Epochs that run out of order.** A task cannot wait for a later epoch either. Seed 504249 kept 73 KB for one receiver, and 37 KB of a later epoch for another.
- **A receiver that cannot checkpoint,** or whose checkpoints leave stuck epochs open. Each account may add one row set beyond its part. Waiting instead would let one dead partition stop the loans between all the others.

No rule at the lender can close the first two. It would take admission by the bytes that a request may borrow, or a sent log on disk. Neither was tried.
