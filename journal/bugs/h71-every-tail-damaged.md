# H71. A lane whose last entry is damaged on every holder stays down, and no node names the damage

**Open.**

**Found by** a reading of [this journal](../one-sync.md#what-it-costs), by a model.

**How it shows.** After a power cut, an acknowledged write is blank on every member and deputy of its lane. Sequencers stay at `assembling`, and no note or log speaks of damage.
With six lanes some holder did name it in each of four runs. With nine none did.

**Cause.** A lane's entries are stored with one sync, so damage to the last passes for a torn write.

**Tries.** None. No copy of the entry is left, so a fix could only name the cause, and let an operator give the entry up.

**Test.** `every_tail_damaged.py`.
