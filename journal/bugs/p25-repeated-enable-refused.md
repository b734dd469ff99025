# P25. The repeat of a committed `enable` was refused for good

**Found by** an independent test of the core, by a model.

**How it showed.** A disabled procedure was removed by a deploy, and its name was then enabled, with a `version`. The repeat got `not_deployed`.

**Cause.** A repeat of the current version was checked against that version, which neither has the procedure nor lists it as disabled.

**Fix.** Only a change that names no version, or the next one, is checked.

**Elsewhere.** The check for room in the catalog already skipped repeats.

**Cost.** None.

**Test.** `repeated_enable_refused.py`.
