# P37. Expired receipts counted again after a restore

**Found by** an independent test of the core, by a model.

**How it showed.** Just after a restore, a new request under an id that had passed `receipt_retention_s` was refused as `id_reused`.

**Cause.** A restore left out only the receipts that had expired by the time of the base. The new history begins with no horizon, and its first one passes no receipt for 20 s.

**Fix.** A restore leaves out the receipts that are past the retention at the time with which the new cluster begins.

**That fix let siblings differ,** as an independent test of it found, by a model. Each host took the retention from its own cluster file, so one replica could lack receipts, and run a request again.
So the checksum of `restore.deed` covers the retention, and a host with another is refused. If one is set, all hosts must be restored by the same version. `restore_hosts_differ_in_retention.py` shows it.

**Where else.** A migration drops receipts by the old checkpoint's horizon, and a change of lanes carries the horizon in its era.

**Test.** `restore_revives_receipts.py`.

**Cost.** None.

**If the retention had been removed or lengthened,** the receipts that had expired since the base still came back, because a backup had the horizon only with each base. From format 18, each epoch's end in the change log has it.
The first host of a restore puts it in the deed. `CASE=removed` shows it. It costs a few bytes in each epoch of a cluster that has had a retention. Epochs of format 17 still have only their base's horizon.
The first try took epochs to end in order, and so gave some a later horizon. The simulator's restores check that none does (seed 91000706).
