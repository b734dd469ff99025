# V30. An application's token fills the disks with receipts

**Found by** an independent test, by a model.

**How it showed.** About 12,000 calls with chosen ids and results of 4 KB brought disks of 128 MiB to `disk_full`. Another token's writes were still refused 20 s after the first was revoked.

**Cause,** inferred from the documents: receipts stay for ever by default, and no quota counts a token's.

**Still open.** `receipts_fill_disks.py` shows it.
