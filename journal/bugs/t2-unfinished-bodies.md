# T2. The script of unfinished bodies lost its connections

**Found by** `make test`.

**How it showed.** `unfinished_bodies.py` ended with a reset connection, and no verdict. On a busy machine it did so in 4 of 8 runs of 0.2.0, and 1 of 8 of this build.

**Cause.** It opened 100 connections and then used them in turn, and a node closes one that stays silent. With a pause of 11 s after opening them, it fails on 0.2.0 too.

**Fix.** Each connection is opened when its turn comes. The bodies, their number and the limit are the same. Nobody else has checked this change.
