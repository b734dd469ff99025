# P25. The repeat of a committed `enable` was refused for good

**Found by** an independent test of the core, by a model.

**How it showed.** A disabled procedure was removed by a deploy, and its name was then enabled, with a `version`. The repeat got `not_deployed`.

**Cause.** A repeat of the current version was checked against that version, which neither has the procedure nor lists it as disabled.

**A wrong first try** checked only a change that names no version, or the next one. The clients name the current version when nothing has to change, so `lockstep enable` of a misspelt procedure committed. `control.rs` caught that.

**Fix.** The two differ in whether the version before had the procedure disabled. The frontend asks the catalog by a `disable` that names that version. It creates nothing, and commits exactly if so.

**Elsewhere.** The check for room in the catalog already skipped repeats.

**Cost.** One more operation on the catalog before such a refusal.

**Test.** `repeated_enable_refused.py`.
