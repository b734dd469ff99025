# P20. After going back from a migration, a node that had an empty folder could not start

**Found by** an independent test of the guides, by a model.

**How it showed.** The old program ended with "is not empty and is not a Lockstep node's folder".

**Cause.** The guide's script left `format-undone-TIME` in a folder that had no `identity` to go back to.

**Fix.** The script moves that folder out, beside the node's.

**Where else.** The script also failed after a resize: see [P21](p21-resize-deletes-way-back.md).

**Test.** `going_back_with_empty_folder.py`, which takes the script from the guide.

**Cost.** None.
