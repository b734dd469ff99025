# H101. A replica asks the same hung donor for ever

**Open for state transfers.** [Backups and exports](h101-backup-and-export-keep-a-sick-replica.md) are fixed. Found by an independent test of the core, by a model.

**How it shows.** In `hung_donor.py` a trailing replica's disk hangs, and another replica returns on an empty folder. It abandons each transfer after 4 s, and picks the same donor again: 22 times in 90 s. Killing the donor ends that within 5 s.
If the active replica's disk hangs instead, it serves after 1 s.

**Cause, by reading.** An offer needs no disk, and `is_fit_to_donate` does not look at one. The active sibling's offer is ignored for 700 ms (`repair/transfer/search.rs`), so the trailing one wins. Only a donor whose state was bad is remembered.

**A fix, not tried.** Give the donor of an abandoned transfer that handicap in the next search, and let a replica whose checkpoint is overdue offer late.
