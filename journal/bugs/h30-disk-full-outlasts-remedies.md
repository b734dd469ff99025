# H30. `disk_full` outlasted the runbook's remedies

**Found by** an independent test of durability and recovery, by a model.

**How it showed.** After 9% of a full partition's rows were deleted, writes were refused for good. After a retention was set, each checkpoint removed only 259 receipts of 4 KB.

**Cause.** A family was merged whole only once a tenth of it was dead, even with no room, and with writes refused nothing else set off a merge. A checkpoint looked through 1 MiB of receipts, and four times what it added, which on a full disk is nothing.

**Fix.** With no room, a 256th is enough (`storage/state/policy.rs`). A checkpoint looks through 12,000 receipts of the average size, or 100,000 on a full disk, up to 64 MiB (`executor/state/records/receipts.rs`).

**Where else.** What a commit makes dead was estimated from 96 keys, which can miss a few large rows among many small ones. A disk that is short of room samples 4,096. Expired records of dated ids also kept a disk full: see [V22](v22-deletions-fill-full-disks.md).

**Tests.** `full_after_deletion.py`, `receipts_purged_slowly.py`, and `a_store_without_room_frees_even_a_small_deletion`.

**Cost.** A full store may rewrite a whole family to free a 256th of it. With a retention and large receipts, each checkpoint reads up to 64 MiB.
