# H63. An import that replaced large rows by small ones never finished

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** A CSV reset 900 rows of 150 kB. The import loaded 98, and ended with `too_large` however often it was repeated.

**Cause.** Batches were cut by the new bytes. A `put` also reads the old value, and a transaction may read 8 MiB. A stream's counter counted batches, so no process could cut them another way.

**Fix.** The counter counts rows. Any process groups them as it likes, and halves an update that is `too_large`. Batches of 31 rows would always fit, but would slow every import of short rows.

**Elsewhere.** `delete --prefix` already halved its steps.

**Tests.** `small_rows_replace_more_than_one_transaction_may_read` and `import_over_large_rows.py`.

**Cost.** A few aborted updates for each such batch, and one more copy of each row in the command, which was not measured. No release has stored the earlier counters.
