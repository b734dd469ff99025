# P35. `explain` differed for an application's invalid key

**Found by** an independent test of the core, by a model.

**How it showed.** `explain` exited 9 for a sound abort of a call that scanned a prefix without a tag.

**Cause.** An application's call is traced, and called the prefix undeclared before it checked that it is valid. The second run is not traced, and gave the other message.

**Fix.** From format 18, both check the key first.

**Elsewhere.** 437 other random calls were explained alike.

**Tests.** `explain_differs_for_application.py`.

**Cost.** None.
