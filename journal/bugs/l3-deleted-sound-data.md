# L3. A node deleted sound data because it took something else for corruption

**How it showed.** In three ways, each of which reached a whole group at once, so that an acknowledged key read as absent.
An operator edited `identity` and then restored the cluster file. A clean-up job removed the empty folder `data/staging`.
A sync of RocksDB's manifest failed. The scripts are `edited_identity.py`, `empty_staging.py` and `manifest_sync.py` in `tests/bugs`.

**Cause.** The one cure for damage was to delete the store at once, on the assumption that damage strikes one node at a time. And too much counted as damage.

**Fix.** Nothing is deleted on suspicion. The store is renamed to `doubted-N`, and deleted once the node serves and has stored what it serves from
(`node/src/doubted.rs`). A later doubt takes the next number, and after eight the node stops. These are all the places that deleted:

| Place | Now |
|---|---|
| an `identity` within three bytes of the node's own | is written again. The data has its own checksums, and stays |
| a missing file, while running | stops the node as a failed disk does. Tables are staged in `data` itself, so there is no empty folder to remove |
| a table that the system refuses to open, which RocksDB calls corruption | stops the node |
| a table that RocksDB removed after a failed sync of its manifest | is not needed, because the next start goes back to the commit before |
| tables that RocksDB deleted because its manifest had lost its end | stay. Each commit saves the manifest's last 32 KiB in `data/tail`, and a start puts that back. If more is lost, the store is set aside |
| a state transfer whose rows do not add up | is tried again. The fault is the donor's, and the recipient used to delete its own store |
| a bad checksum, a file missing at the start, a failed scrub, an outvoted hash | sets the store aside |
| a state transfer over an old checkpoint | is unchanged. It starts only when that checkpoint cannot replay and a sibling has offered one that can |

**Tests.** `logs_that_all_seem_damaged_are_kept_and_can_be_put_back` and `a_failed_sync_of_the_manifest_costs_a_replica_no_data`, with real processes. The unit tests in
`storage/src/folder.rs`, `storage/tests/state.rs` and `node/src/doubted.rs`. `a_manifest_that_has_lost_its_end_costs_no_commit` lost a table before `data/tail`. The simulator now fails a seed in which a sibling's rot makes a replica give up its own store.

**Cost.** A node that repairs itself holds two copies until it has caught up and, for a replica, taken a checkpoint. Each commit of a replica takes two more syncs, for `data/tail`.

**Found later.** `data/tail` could copy the end of a compaction's edit whose start, in the block before, was not yet synced. One power cut then made a sound store report damage.
The manifest is now synced before its copy is saved, which is a third sync (`a_power_cut_may_follow_the_copy_of_an_unsynced_edit_that_crosses_blocks`).

`data/tail` did not cover what RocksDB wrote after the last commit. A compaction's edit was synced and its inputs were deleted. A power cut during the next edit then spoilt the disk block that
held both, and a sound store was set aside. Noise after the tail did the same with no compaction. Now a start goes back to exactly the last commit: it cuts the manifest at the tail, and names that manifest
in `CURRENT`. Each commit gives the tables and the manifest a hard link, `NAME.kept`, so that what RocksDB deletes later can be put back (`storage/src/kept.rs`). That replaces the repair from staged tables.
The test is `a_power_cut_may_spoil_the_manifest_after_a_compaction_has_deleted_its_inputs`. It costs a fourth sync and two listings of the folder for each commit. A compaction's inputs take space until
the next commit, and a start repeats the compactions since the last one. A copy of the folder that does not keep hard links is twice as large, until it is started.

Kills and errors at random system calls then showed two ways to lose such a link too soon, after which a sound store was set aside. A commit renewed every link that was not the same file as its table. That took away the link of a table which
RocksDB was just deleting, before the new tail was saved. And in a copy without hard links, a table was left with none if the renewal failed. A commit now only adds links, and a start mends them before RocksDB runs. The tests are in `kept.rs`.
