# H52. Hosts that shared a cluster file were restored as different clusters

**Found by** an independent test of the operator's commands, by a model, from reading the code.

**How it showed.** Three restores ran at once with one unpinned cluster file. All exited with 0, and the cluster never served.

**Cause.** Each found no pin, drew a founding, and overwrote the others' pin and deed.

**Fix.** A restore with an unpinned file holds that file's edit lock. The others wait, and then follow its deed. Hosts with separate unpinned files still get separate foundings, and their nodes wait and say so (H48).

**Tests.** `tests/bugs/cases/two_first_restores.py`.

**Cost.** The first host leaves a file `cluster.lock` beside the cluster file.
