# P1. `saved_only` writes were refused on an idle cluster

**How it showed.** Of 20 that were sent together, 15 were refused as `overloaded` (`tests/bugs/saved_burst.py`).

**Cause.** A write that is to be *saved* is charged the full allowance, in a flow of its own. It fell back to the ordinary charge only if the gate had said that this flow
was crowded. A burst filled the flow's line before the gate could say anything.

**Fix.** Whatever refuses the dearer charge, the request is offered again with the ordinary one (`sequencer/gateway/mod.rs`, `offer`).

**Test.** The story `writes_that_wait_only_until_saved_are_not_refused_for_coming_together`.

**Cost.** None.
