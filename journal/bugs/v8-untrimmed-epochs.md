# V8. Untrimmed epochs had no share of memory

**How it showed.** While the logs could not be trimmed, a light load took a sequencer to 591 MiB of 512 in twelve minutes, and its log counted 34 (`untrimmed_epochs_memory.py`).

**Cause.** Only the bytes of a lane's entries were counted. With one small request in each epoch, the epochs and the bookkeeping for each entry take over ten times as much.

**Fix.** They have a share of 2/64, which is reclaimed by the rule of [H1](h1-retention.md). If that frees nothing, requests are refused once the share is full.

**Tests.** `epochs_give_way_for_a_dead_replica` and `a_light_load_is_refused_once_epochs_that_cannot_be_trimmed_fill_their_share`, in `crates/sim/tests/retention.rs`.

**Cost.** While nothing can be trimmed, a lightly loaded cluster now serves for about 250,000 epochs with the default budget and two lanes, which is 20 minutes or more.
With ten lanes it is 11 minutes, and with the least budget a sixteenth of these. Before, by arithmetic, it served for about three hours, and then all sequencers passed their budget together.
The epochs do not borrow from the log's share, since one lane's log can be full while another lane goes on causing epochs.

**Idle epochs.** A cluster that refused everything still cut ten epochs a second, by which nodes know that they are in touch. By arithmetic that added 30 to 60 MB an hour.
Now a sequencer says in its status when its share is full. While any does, the epoch leader repeats its last announcement in place of an idle epoch, and a lane writes only the watermarks
that free something which is wanted back. It still cuts an epoch for any entry, for a fence, when a partition goes or returns, and to move the truncation point. The test is `idle_epochs_that_cannot_be_trimmed_stay_within_their_share`.
Meanwhile the log's time stands still, which only makes request ids last longer. A replica that restarts then gives no hash, and says that it is catching up, until the next epoch.

**A secure cluster is never idle.** Each sequencer reads the table of tokens every two seconds, as an administrator, and administrators may pass the share. So those reads went on adding epochs until the logs were full of them,
by arithmetic some hundreds of megabytes over several days. They are now marked as *routine*, and refused with other requests while the share is full (`routine_reads_of_the_tokens_add_no_epochs_to_a_full_share`, and `tests/bugs/token_reads_add_epochs.py`).
Changes to tokens still run and spread, also if [their sequencer dies](h21-no-room-to-revoke.md) before it has told anyone.
