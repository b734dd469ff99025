# H51. A host that missed a migration's last message spun for ever

**Found by** an independent test of the operator's commands, by a model.

**How it showed.** Run again beside the others' running nodes, `migrate` printed thousands of lines of "beginning again", ignored `--timeout`, and never advised `--finish`.

**Cause.** Anything that accepted a connection at the chair's address counted as the chair. The live sequencer closed it, which counted as leaving, and each new attempt had a new timeout.

**Fix.** A meeting begins only once the chair has answered the greeting. Until then, attempts are paced, and share one timeout. A host that was ready to switch gives its advice at the start too.

**Tests.** `tests/bugs/cases/migration_never_says_finish.py`.

**Cost.** None.
