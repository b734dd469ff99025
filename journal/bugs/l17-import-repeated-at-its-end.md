# L17. Repeating an import that had failed at its end overwrote later writes

**Found by** an independent test of documented defaults, by a model.

**How it showed.** An import loaded everything, lost its output, and exited 10. Run again as the guide says, it put a wallet back from 70 to 100.

**Cause.** The same command meant "finish" before the run was marked as ended, and "overwrite" afterwards. No order of reporting and marking can make that safe.

**Fix.** The [plan](l15-import-after-resize.md) stays, marked as finished. A repeat changes nothing and says so. Only `--restart` begins another run. That was the only try.

**Elsewhere.** A repeat of `--restart` begins anew each time, as it says. After an interrupted one, the plain command finishes it.

**Tests.** `a_killed_import_goes_on…` asserted that a repeat loads all anew. It now asserts that a repeat keeps a later write, and that `--restart` does not. The script is `import_failed_at_its_end.py`.

**Cost.** A script that reloads one file again and again must add `--restart`. An independent test of this fix, by a model, imported A, then B, then A: the third printed "imported", and exited 0 with B's rows in place.
It now prints "loaded nothing". It still exits 0, because a job that repeats an import until it succeeds must be able to end.
