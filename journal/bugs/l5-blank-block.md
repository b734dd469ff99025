# L5. One blank block at a log's end passed for a torn write

Lanes' and wards' entries have since gone back to [one sync](../one-sync.md).

**How it showed.** After a power cut, the 4 KiB block that a sequencer had been writing came back blank, with many synced records in it. With one peer lagging and one away,
14 of 30 payments were lost, with `disks_never_restored` and through `recover` (`tests/bugs/damaged_log_tail.py`).

**Cause.** Two faults. Each write rewrote the block in which earlier records ended, and so put them at risk. And the log took any bad end for a torn write, and kept its mark as intact.

**Fix.** A second file, `end`, holds the log's durable end, and a copy of the acknowledged bytes in its last block (`storage/src/log/end.rs`). A write syncs its record, then syncs
the new end into the older of two slots, and only then is acknowledged. A spoilt last block is mended from the copy, so a true torn write on every member loses nothing. A log that ends before its durable end
is corrupt. It is [set aside](l3-deleted-sound-data.md), and the member counts as one that has lost its data, whatever an operator has said about old copies.

| Other ways | Why not |
|---|---|
| one sync for the record and its end | the disk may store them in either order. An end without its record would then be a torn write or damage, and nobody could say which |
| noting the end with the next write | the last acknowledged record stays unprotected |
| starting each record on a fresh block | it protects the same bytes as the copy. But a log of small records would take up to 40 times its size, while it cannot be trimmed |

**Tests.** `storage/src/log/block_tests.rs` makes 24 writes. After each, it blanks, garbles or half-writes every block of every file, and cuts or removes each file: the log must be whole or
corrupt. During each, it spoils every subset of the blocks being written: the log must open, with every acknowledged record. The first fails without the check of the end, and the second without the copy.
`a_log_whose_end_is_blank_does_not_vote_even_if_disks_are_never_restored` uses real processes.

**Cost.** Two syncs for each write and not one, so a trade waits for four in a row and not two. Each write also stores one more block, or rarely two. The log is no larger, but for a file of 16 KiB.
With `examples/disks.rs` on a shared disk, the median write of 2 KB went from 0.26 to 0.63 ms, and of 60 KB from 0.23 to 0.40 ms. While that disk was busy, both went from 4 to 8 ms.
The figures in the documents were measured before this.

**What it cannot see.** Both files going back together is an old copy of the disk, which [other rules](../old-disks.md) cover.

**Found later.** A disk that spoilt both blocks of its last write, the record and its slot, still lost that record unseen. But a slot is written only after its record is synced, so a torn slot
always has a record beyond the other slot's end. A bad slot without one is now damage (`damage_to_all_that_the_last_write_changed_is_reported_or_loses_nothing`). The price is that rot in the older slot sets a sound log aside.

That made two power cuts look like damage: one tore a slot, and the next spoilt its record while the start wrote it again. A start that finds a bad slot now only syncs the record, unless it mended the tail
(`a_second_power_cut_may_strike_the_start_that_follows_a_torn_note`). If the slot had rotted and the record's sync had also failed, the record may be missing at a later start, which reports damage.
