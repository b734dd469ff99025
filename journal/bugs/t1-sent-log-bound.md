# T1. A sent log passed its share

**How it showed.** In seeds 2994 and 7003212 of `826ebbd`, a replica kept over 100 KB of row sets with a share of under 7 KB. The workload has rows of 40 KB.

**Cause.** Mostly the system. Each account, which is a receiver and a token, has a part of a reserve. But an account that had not used its part could add a row set of any size. So a full log took one more row set
for each account. [V13](v13-loans-to-every-host.md) had closed that only for row sets above 64 KiB, and only between different receivers.

**Fix.** One rule for all row sets (`SentLog::has_room`): while earlier epochs fill the room, a row set is added only if it fits in its account's part. As before, a receiver that cannot checkpoint does not count, nor do the epochs that the row set's own receiver has left open.

**Tests.** `many_accounts_do_not_each_get_one_row_set_beyond_the_share` in `sent_log.rs`, and `light_loans_to_many_hosts_stay_within_the_sent_logs_share` in `crates/sim/tests/retention.rs`, which also plays both seeds' scenarios.
The check is unchanged.

**Cost.** While another token has filled the log, a row set that is larger than its token's part waits for a round of checkpoints. With the default budget and 200 accounts, a part is 160 KB.

**What is left.** As for V13: the rows of one epoch, and what is sent to a receiver that cannot checkpoint. A task cannot wait for its own epoch. The check allows 96 KB for that, and one epoch
can lend a row of 40 KB several times. With three tokens, 2 of about 500 redraws of scenario 2994 failed, and 70 later ones passed.

One failure has been traced, and had a third cause. The log kept 48 KB for an epoch that its receiver's checkpoint had left open, and another account then added 59 KB. Open epochs are not waited for, since they may be stuck
for a whole outage. So while a receiver has some, each account can still add one row set. To wait for them would make other tokens' tasks hold their locks until the receiver counts as stalled, in every outage. That was not tried.
`known_issue_t1_epochs_that_stay_open…` in `sent_log.rs` shows it.

Of 5,000 fresh seeds, two failed, both by this bound. Seed 501714 kept three row sets of 35 KB, for two epochs that the receiver had left open. Seed 504249 kept 73 KB for one receiver, and 37 KB of a later epoch for another.
Tasks run out of order, and none may wait for a later epoch, so the later row set presumably came first.
