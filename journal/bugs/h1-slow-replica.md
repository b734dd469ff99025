# H1. A slow replica got callers refused, or never caught up

**How it showed.** This was what [the first fix](h1-retention.md) left. With a small log and a slow disk, a replica that fetched state asked to be waited for, and writes to other partitions were refused.
With a slower disk each round of its transfer was outdated before it ended, for as long as the load lasted. Of 30 redraws of the simulator's scenario 613, 6 failed so.
And under very large loans, a sound replica that was cut off for half a second had to fetch state.

**Cause.** All that a replica must replay was kept only in the memory of sequencers and lenders, where callers need the room. Either they or the replica had to lose.

**Fix.** No watermark passes an epoch until two replicas have used its slices and row sets. So those two keep them for the third, in an *archive* (`repair/archive.rs`), and nobody waits for it any more.

- Siblings report their progress to each other. Usually an input is dropped a moment after its use. For a sibling that is behind it moves to a scratch file.
- A replica whose inputs are gone from their usual source asks a sibling, and fetches state only if neither has them. A round of a transfer is outdated only once the donor's archive has passed it too.
- An archive holds nothing up. It gives way if its sibling is silent for 15 s, if the disk is too slow or nearly full, or at half the memory budget.
- The waiting, with its message and its four timers, is gone. A replica that only waits for its own disk no longer counts as stopped, and a round starts no job that has nothing to do.

The replica could have spooled its own inputs instead. But it is the one with the slow disk, it hears nothing while it is cut off, and it would have to find out which row sets it had missed before it could run their slices.
Its siblings have a complete set without asking anyone.

**Tests.** In `crates/sim/tests/retention.rs`: `a_slow_replica_catches_up_under_the_load_and_nobody_is_refused`, which was two expected failures, the three stories after it that are about archives, and
`large_loans_do_not_strand_a_replica_that_is_seconds_behind_its_siblings`. All 30 redraws of scenario 613 pass.

**Cost.** Every row set is copied once more, and so is every slice but for its large requests, which the archive shares (`node/tests/copies.rs`). An archive takes up to 2/64 of the memory budget, and half the budget on disk.
While a replica is behind, and for 15 s after one dies, its siblings write their inputs to disk as well as their rows. Siblings have three new messages.

**Archives held up checkpoints.** At first an archive was committed to the store, where it was compacted with the rows and used up the unmerged files that a checkpoint needs. With 512 MiB and 12 MB/s of writes,
one dead replica got up to 27% of them refused for a while, which `826ebbd` did not. A full disk would also have stopped both siblings at once. Making the archive wait for spare room in the store cured the
refusals, but then it overflowed whenever it was needed. So it now goes to files of its own, which have no names and are never synced. If one cannot be written or read back, only the archive is lost.
The tests are `archive_waits_for_compaction.py`, `a_replica_that_outlasts_even_the_archives_costs_callers_nothing`, and unit tests in `archive.rs` and the store.
That script slows compaction, and 63% of its requests were refused before the change and none after. `archive_clogs_store.py` has the load that first showed it, but needs a busy disk to do so.

**A donor forgot a slow replica.** The story with a disk of 2 s a step took 80 s, and its limit had been raised from 60 s to 120. A recipient sent nothing while it waited for its own disk, so after 15 s the donor
took it for dead, and the transfer began again. A disk that was slow enough would never have finished. The recipient now reminds its donor, until its disk has finished nothing for two minutes
(`StateTransfer::keep_session`). So a hung disk pins its donor's snapshot for that much longer. The story allows 60 s again, takes about 35, and demands that no transfer is abandoned.

**The limit.** A replica catches up if it executes faster than the load, and if one short round of a transfer and the restore after it end before its own partition's inputs fill an archive: 2 GiB by default.
One that is slower goes on fetching, and callers notice nothing. No bounded store could do better.

A replica whose siblings cannot read their archives back fetches state again (`a_replica_whose_siblings_have_spoilt_its_archives…`). One of another history [is stopped](r8-lost-history.md) before it asks for them.
