# H69. Going back from a migration stalled, if a sequencer's folder was empty

**Found by** a test of going back, by a model.

**How it showed.** With one lane, the old program did not serve, and its `recover` asked for `--accept-data-loss`.

**Cause.** The new version's sequencers overwrite the old ones' notes in shared memory. Without notes, two sequencers of three cannot tell that their disks are current.

**Fix.** `migrate` keeps a copy of each note in shared memory, and the guide's script puts it back with the old folder. The old program does not run in between, so the two still match.

**Second try.** An independent test of the fix, by a model, ran the script in a copy of the folder. It put the kept notes over those of the running original, since both have one cluster id.
So a kept note's name has the device and inode of its folder. `going_back_in_copy_spoils_notes.py` shows it.

**Where else.** A rehearsal on the original's machine sees the original's notes. Those name another address, and are not kept.

**Test.** `going_back_with_empty_sequencer.py`.

**Cost.** One small file for each sequencer, until the next boot. After a reboot the old program needs `recover` here, as it would with no migration.
