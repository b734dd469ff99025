# R28. Rows under the imports' prefix vanished from exports and the feed

**Found by** an independent test of clients, by a model.

**How it showed.** A procedure wrote `{lockstep/imports/ann}/coins`. The export and the feed left the row out. L15's fix had caused this.

**Cause.** Both hid the whole prefix, and nothing reserved it.

**Fix.** They hide only keys that have the exact form of a plan or a counter. From format 18, a procedure cannot write those.

**Elsewhere.** The timers' prefix was reserved already.

**Tests.** `player_hides_from_export.py`, and `only_the_keys_of_a_plan_count_as_progress`.

**Cost.** None.
