# R30. A replica that repaired itself kept its changed code

**Found by** a check of the guides' [contradictions](../contradictions.md), by a model.

**How it showed.** One bit of a procedure's constant was flipped in a replica's memory. The results differed, the replica checked its rows and replayed, and then it gave the wrong result to 600 more calls of 600.

**Cause.** A replay forgot the replica's state, but not the sandbox's translated and compiled modules.

**Fix.** A replica drops those whenever it restores a checkpoint. That was the only try.

**Elsewhere.** A replica that is outvoted and fetches its siblings' state restores too. The program's own code is renewed only by a restart. The answers before the repair are [R32](r32-first-result-is-believed.md).

**Test.** `changed_code_is_believed.py` with `CASE=repaired`.

**Cost.** Modules are compiled again after a repair or a state transfer.
