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

**What is left.** A backup records the horizon only with each base. So if the retention has been removed or lengthened, the receipts that expired since the base come back. No request runs twice because of it.
`CASE=removed` shows it. The fix is to record the horizon in the change log.
