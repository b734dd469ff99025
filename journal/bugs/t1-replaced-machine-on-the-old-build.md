# T1. A node stopped with "run a newer build"

**Found by** the simulator, in seed 61011634 of 0.2.0.

**Cause.** The check was wrong. A machine on the old build was replaced while its process ran on. The operator collected a promise of the new format from every holder of a name, and finalised the upgrade.
A peer that had not heard of the replacement sent the old process the epoch with the new format, and that process stopped before it used it. That is what it must do, but the simulator took it for a crash.

**Fix.** That one panic, on a replaced machine alone, ends the process and not the run. On a machine that holds its name it still fails the seed.

**Test.** `a_replaced_machine_on_the_old_build_stops_when_it_meets_the_new_format`, in `crates/sim/src/upgrades.rs`.
