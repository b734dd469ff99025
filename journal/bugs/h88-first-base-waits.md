# H88. A backup's first base waited for a backlog of changes that no restore needs

**Found by** the simulator's seed 493, once [R31's fix](r31-fast-clock-drops-receipts.md) had shifted its draws. It was not shown on real processes.

**How it showed.** The upload stood still for the first 25 s, and had no base. 30 s after it went on, nothing could be restored yet, though a base's pages had been stored within 5 s.

**Cause.** A base counts only once the changes have passed its epoch. The upload went on from epoch 1, and with that seed's pages of 256 bytes it read 110 epochs a second. The base was of epoch 3,994.

**Fix.** If a base waits for changes that are over `gap_timeout` behind, and the target has no older base, the upload skips to that base, as it does where nothing was recorded (`upload/changes.rs`).

**Test.** `a_first_base_does_not_wait_for_a_backlog_of_older_changes`.

**Cost.** One listing for each base that waits that long. Another partition's first base, if it is older and still on its way, may have to be taken again. Only the replica that has taken the base can skip, so a sibling that takes over its turn reads on.

**A regression.** In seed 251, a partition skipped to its base of epoch 88, and another's of epoch 74 arrived afterwards. The backup took the skipped epochs for a lost segment, and said so until it had new bases. A restore gave that error too.
A hole before a progress's `unneeded_epoch` now counts as a gap, unless a promised span began before it. The seed passes, and `epochs_that_were_left_out_before_an_older_base_arrived_are_no_loss` has the rule.

## The skip was deleted

It made backups that could not restore what they had claimed. In seed 140000058 it jumped to epoch 321, past a base of 316. In 140002781 it dropped partition 1's epochs 332 to 364, and declared no gap.
A sibling may be uploading the same epochs meanwhile, and an older base may be on its way, so no replica can know that they are unneeded. With only the skip deleted, both seeds pass, and 493 fails again.

The fault in 493 was the check's. A page holds 256 bytes there, which is about one epoch, and takes 14 ms. So every reader gets through about 90 epochs a second, while the load makes 200.
The backlog grew for as long as the earlier demands took, and had 30 s whatever its length. With the usual pages of 512 KB and such a disk, that needs writes of over 30 MB/s in one partition.

With such pages, the simulator now demands a backlog in stages of 1,000 epochs, each within the same 30 s. That holds for its own readers and for the upload. The snapshot that is under way ends in the first stage.
Seeds with larger pages have the one demand, as before. `a_long_backlog_in_tiny_pages_is_read_and_uploaded` fails without the stages. The story of the skip was deleted.
The rule about `unneeded_epoch` stays, for backups that were written with the skip, and for epochs that were never recorded.
