# R8. A replica of a lost history joined the new one

**How it showed.** All but one partition were restored from a backup, with `--trust-disk --accept-data-loss`. That partition had run part of what was given up, and should have stopped with a fork.
It returned a minute later, and served. A coin was then in both wallets (`lost_history_mixed.py`, also on `7b5c920`).

**Cause.** A dispatcher compared the replica's hash of its last epoch with its own, and had none for an epoch that it had trimmed. Such a replica could still be fed, from a copy-forward or a sibling's archive.
Replicas that stop with a fork make no checkpoints, so their partition was always copied forward in the end, and a supervisor's restarts were enough.

**Fix.** A history can be lost only if a member of the epoch log has enrolled again, and a new leader has followed. That leader marks its first epoch as a *branch*, with a random number.
Every record carries the last eight branches, and a replica's stamp names the last that it has passed. So it can be checked however much has been trimmed, and that happens before the replica is fed or sent elsewhere.

**Tests.** The script, and `a_replica_of_a_lost_history_is_told_so_even_when_its_epoch_has_been_trimmed`. The simulator fails on any fork, so it would show a false one.

**Cost.** Records, stamps and checkpoints have a new format, and an untrimmed epoch counts 256 bytes more. A power cut makes a branch too. So a replica of a lost history still goes unchecked if it stays away
through eight of those, or if that history ended while it was replaying a copy-forward.
