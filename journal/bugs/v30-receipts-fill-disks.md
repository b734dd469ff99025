# V30. An application's token fills the disks with receipts

**Found by** an independent test, by a model.

**How it showed.** About 12,000 calls with chosen ids and results of 4 KB brought disks of 128 MiB to `disk_full`. Another token's writes were still refused 20 s after the first was revoked.

**Cause.** Receipts stay for ever by default, and no quota counted a token's.

**Fix.** A token's receipts may take three fifths of what all else leaves of a partition's room, by the formula that shares memory. Its requests with chosen ids then get `disk_full`.
No receipt is dropped, so no id runs twice. The room is reckoned as after all compactions, so overwrites do not move the quota. Replicas name such tokens in `DiskState::FullForReceiptsOf`, from format 18 on.

The count by token is not stored, since the stores of 0.2.0 and restored ones would lack it. Checkpoints count the receipts again after a start (`executor/state/records/census.rs`).
A default retention was weighed and not built: a late repeat would run again.

**Where else.** A token whose procedures write rows can still fill a disk with those, but rows can be deleted. A cluster without tokens has one caller, and no quota. An admin's urgent requests pass it.

**Test.** `receipts_fill_disks.py`.

**Cost.** A shop with one token can use only three fifths of its free room for receipts. After a start, each checkpoint reads 16 MiB of receipts, and four times what it adds, until all are counted.
A replica whose receipts take more than three quarters as much as its remaining room reads them all before it runs. That was not timed on a large store.

**Second try.** At first only checkpoints counted. An independent test of the fix, by a model, found that each rolling restart then let a token pass its quota again, until the disks were full.
So a start counts all receipts if a token could reach its quota before checkpoints have. `restart_lifts_receipt_quota.py` shows it.

**Third try.** The same test found that a token at its quota was told to delete rows, and that its deletions under chosen ids were refused. They pass the quota, as they pass a full disk. `receipt_quota_refuses_deletions.py` shows it.

**Fourth try.** Deletions could then pass the quota without end, and the refusal read as if the disks were full. Past its quota, a token's receipts may now grow by a 16th of the remaining room, or by 1 MiB.
A second, fixed quota was dropped on paper: once rows have filled a disk, every token is beyond it, and could not empty the partition under chosen ids.
The refusal and the replica's status name the quota. A start counts all receipts if the catalog has a table of tokens, whatever the first 16 MiB hold.
`deletions_pass_receipt_quota.py` and a test in `census.rs` show it.

**Fifth try.** That growth was counted in memory, so each restart of two replicas let the token take a 17th of what was then left. Each replica now keeps the count at which a token passed its quota
in its memo, a small file beside its store (`executor/memo.rs`). `restart_renews_receipt_allowance.py` shows it. It costs one small write when a token passes its quota, or is back within it.
A replica that begins on an empty folder has no memo, and counts from what the token has then. Its siblings keep their counts.
