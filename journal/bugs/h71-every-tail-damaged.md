# H71. A lane whose last entry is damaged on every holder stayed down, and no node named the damage

**Found by** a reading of [this journal](../one-sync.md#what-it-costs), by a model.

**How it shows.** After a power cut, an acknowledged write is blank on every member and deputy of its lane. Sequencers stay at `assembling`, and no note or log speaks of damage.
With six lanes some holder did name it in each of four runs. With nine none did.

**Cause.** A lane's entries are stored with one sync, so damage to the last passes for a torn write.

The members' notes advised `recover`, which said that nothing was waiting, and exited with 0.

**Fix.** The epochs show what the logs cannot. A member that has no leader, and whose log ends before its lane's cut, notes the entry that it lacks. `recover` fails if two do and no other that answers has it, and names them, the entry and the epoch.
Where the epoch log waits too, it no longer calls damage an old copy and nothing else. The runbook has the way out.

The lane still stays down, as the guarantees say. No copy of the entry is left, and replicas may have run it, so giving it up could part them. The way out is the backup.

**Second try.** An independent test of the fix, by a model, found that it sent the operator to the backup while late deputies still had the entry (`recover_forgets_deputies.py`), and said nothing beside a dead or emptied member (`damaged_tail_variants.py`).
Members still cannot take the entry from a deputy. The lane's partitions serve meanwhile.

**Cost.** None.

**Test.** `every_tail_damaged.py`.

**A try that is not in this release.** A member that had had no leader for 2 s asked the deputies for its entries, and appended them if their hashes led from its log's end to the cut. `lane_ignores_deputys_entry.py` then passed once.
But a story with two lanes and a checkpoint every 5 s still stayed down. Its truncation point had moved on, so the deputy had probably dropped the entries. The members would then have to begin their logs at that point.
