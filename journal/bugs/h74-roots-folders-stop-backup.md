# H74. Joining as root stopped a backup to a folder

**Found by** an independent test of the operator's tools, by a model, which followed "Under systemd" in the guide to resizing.

**Cause.** The new replicas made their partition's folders in the target as root. After the hand-over to the nodes' user, every upload was denied.

**Fix.** What root makes in a target gets the owner of the folder that it is in.

**Elsewhere.** The node's own folder is handed over by the guide's `chown`. Its note is [H75](h75-roots-note.md).

**Test.** `handover_from_root.py`, which shows without the fix.

**Second try.** An independent test of the fix, by a model, used the guide's folder that the nodes may write only through its group. Root's folders now get that right from their parent too (`handover_in_operators_folder.py`).
