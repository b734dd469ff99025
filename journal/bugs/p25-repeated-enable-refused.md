# P25. The repeat of a committed `enable` was refused for good

**Found by** an independent test of the core, by a model.

**How it showed.** A disabled procedure was removed by a deploy, and its name was then enabled, with a `version`. The repeat got `not_deployed`.

**Cause.** A repeat of the current version was checked against that version, which neither has the procedure nor lists it as disabled.

**Fix.** Only a change that names no version, or the next one, is checked.

**Elsewhere.** The check for room in the catalog already skipped repeats.

**Cost.** None.

**Test.** `repeated_enable_refused.py`.

**Undone, so this is open.** The Rust client names the current version when nothing has to change. With the fix, `lockstep enable` of a misspelt procedure therefore committed, which is worse, and `control.rs` caught it.
To tell the two apart, the frontend would need the version before the current one.
