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

**Third try.** The lane stayed down although a deputy had the entry. A member with an intact log that has had its bound, but no leader, for 5 s now asks the deputies for the entries up to the lane's cut (`sequencer/lost_tail.rs`).
It appends them only if their hashes lead from the end of its log to that cut. Every later leader has those entries too, so it is as if their own leader had sent them. Nothing is replaced, and an emptied log takes nothing.

The first version stayed down with two lanes. The truncation point had passed the end of the members' logs, and the deputy had dropped the entries before it. A member now begins its log at that point, as it would on a leader's word.
That version also asked for the newest cut each time. A member that was only cut off from a working lane would have chased it for ever, and kept all that it got. It now keeps to one cut.

Leaving outdated logs out was tried, and fails: a fence outdates its asker's log until that has caught up. With 2 s of patience, an outdated folder fetched the entries while its peer was only paused, in a story that expects it to wait 3 s.
That is safe, as `an_outdated_folder_and_an_ignorant_peer_…` shows, but needless, so the patience is 5 s.

**Cost.** A member that fetches holds the missing entries twice for a moment. The messages are those of 0.2.0.

**Tests.** `every_tail_damaged.py`, `lane_ignores_deputys_entry.py` and `crates/sim/tests/lost_tails.rs`. Two stories there had demanded that the lane stay down beside deputies that had the entry. The deputies now lose it too, and a new story demands that the lane serve if they have it.
