# R34. An import exited 4, "no effect", after loading rows

**Found by** an independent test of the connectors, by a model, which revoked the import's token midway.

**Cause.** The exit code was that of the last request, as in [R23](r23-partly-deleted-prefix.md).

**Fix.** A refusal or an abort after a command's first effects exits 5. `import`, `resize` and `upgrade finalise` share that.

**Test.** `import_exits_4.py`, which shows without the fix.
