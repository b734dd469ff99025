# V11. Old versions of modules took memory for ever

**How it showed.** After 12,323 switches of a procedure, beside 255 disabled ones, a replica with 512 MiB took 527 (`tests/bugs/many_versions.py`).

**Cause.** A change has no idempotency record. A late copy is answered from the description of the version that it names, so all descriptions were kept, and each listed the disabled procedures.

**Fix.** A module now stores its disabled procedures once, and each version only the one that it switched (`model/catalog/history.rs`). And the catalog remembers 4,096 replaced versions, of all modules together.
The module with the most forgets first, so a loop on one module costs no other its history.

A copy that names a forgotten version changes nothing, as before. But nothing tells whether an earlier copy created that version, so it ends *unknown*: a conflict could be a wrong answer.
Roll-backs must outlast any number of switches. So for each kept build, a module also remembers its deploy, its last version and the version before its deploy.

What is forgotten depends on the log alone, and is covered by the state hash. A replica still holds the versions that its unfinished tasks may run, at about 300 bytes each.
While a partition is down, admission bounds their number.

**Tests.** In `model/tests/catalog.rs`, `the_catalog_stops_growing_however_often_a_module_changes` and the two after it.
In the simulator, `old_versions_are_forgotten_alike_through_a_restart_and_a_state_transfer`. And the script.
`model/tests/catalog_differential.rs` compares 60,000 random changes and late copies with a list of all versions, on replicas that keep up, restart, or have a stuck task. It found no wrong answer.

**Cost.** A repeat that comes thousands of changes late ends *unknown*, where it used to get its first answer. That breaks a promise, and is open as [P10](p10-forgotten-versions.md).
A roll-back to a version that old must name one that is listed. Checkpoints, the state hash and execution results have a new form.
