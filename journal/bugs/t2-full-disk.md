# T2. Six tests failed on a nearly full disk

**Found by** CI, on `84823d2b`.

**How it showed.** Two tests of certificates, both of layouts, the test of a slow leader and `feed_keeps_old_ca` all waited in vain for `status` or the console.

**Cause.** Inferred, and not reproduced. The disk had 15 GB free of 92 before the run, which takes about as much. Below a tenth, the headline is "the disk is nearly full".
The six are the tests that wait for `healthy`, or for the headline about certificates, which ranks lower. The product was right.

**Fix.** No test was changed. The Python tests no longer keep the folders of those that pass, which took 3 GB for each of the last three runs. `CONTRIBUTING.md` names the room that the tests need.
