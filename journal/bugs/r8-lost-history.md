# R8. A replica of a lost history joined the new one

**How it showed.** All but one partition were restored from a backup, with `--trust-disk --accept-data-loss`. That partition had run part of what was given up, and should have stopped with a fork.
It returned a minute later, and served. A coin was then in both wallets (`lost_history_mixed.py`, also on `7b5c920`).

**Cause.** A dispatcher compared the replica's hash of its last epoch with its own, and had none for an epoch that it had trimmed. Such a replica could still be fed, from a copy-forward or a sibling's archive.
Replicas that stop with a fork make no checkpoints, so their partition was always copied forward in the end, and a supervisor's restarts were enough.

**Fix.** A history can be lost only if a member of the epoch log has enrolled again, and a new leader has followed. That leader marks its first epoch as a *branch*, with a random number.
Every record carries the recent branches, and a replica's stamp names the last that it has passed. So it can be checked however much has been trimmed, and that happens before the replica is fed or sent elsewhere.

**Tests.** The script, and `a_replica_of_a_lost_history_is_told_so_even_when_its_epoch_has_been_trimmed`. The simulator fails on any fork, so it would show a false one.

**Cost.** Records, stamps and checkpoints have a new format, and an untrimmed epoch counts 256 bytes more. A power cut makes a branch too.

## What an attack on the fix found

| The hole | The fix | The test |
|---|---|---|
| The lost history had a power cut after the backup. Its branch was later than the new history's, which passed for one not heard of yet | that excuse holds only beyond the dispatcher's newest epoch | `lost_history_branched.py`, `a_lost_history_is_found_out_wherever_either_history_has_branched` |
| A history that began from nothing had no branch | epoch 1 is always one | the same unit test |
| A stamp from a copy-forward had no branch | it has one, and only lacks the hash | `a_lost_history_that_ended_in_the_replay_of_a_copy_forward…` |
| Only eight branches were kept | all are kept back to the oldest watermark. A replica from before them is neither fed nor sent to an archive, so it fetches state | `no_number_of_power_cuts_lets_a_lost_history_be_fed`, and for honest replicas `replicas_that_stay_away_through_many_power_cuts_catch_up` |
| Replicas reported their checkpoints before they were told of the fork. The log then dropped what their own backups needed, and the partition could never serve again. They could also send loans of the lost history | a restarted replica reports, runs and resends nothing until a dispatcher has checked it | `lost_history_releases_log.py`, `a_restarted_replica_reports_and_resends_nothing…` |
| Replicas that had kept running still did so, to a sequencer that waited for its majority | a report names its branch, and counts only once the sequencer's own history has reached it | `lost_history_kept_running.py`, `a_checkpoint_counts_only_once…` |
| An unchecked replica that was ahead of the new history said that it served, and offered its state | it counts as out of touch | `a_restarted_replica_takes_no_word…` |

While a partition is down, each further power cut adds 32 bytes to what an untrimmed epoch counts. A replica that trails its siblings by more than eight waits a moment longer before it fetches state.
