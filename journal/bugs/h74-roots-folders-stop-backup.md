# H74. Joining as root stopped a backup to a folder

**Found by** an independent test of the operator's tools, by a model, which followed "Under systemd" in the guide to resizing.

**Cause.** The new replicas made their partition's folders in the target as root. After the hand-over to the nodes' user, every upload was denied.

**Fix.** What root makes in a target gets the owner of the folder that it is in.

**Elsewhere.** The node's own folder is handed over by the guide's `chown`. Its note is [H75](h75-roots-note.md).

**Test.** `handover_from_root.py`, which shows without the fix.
