# The cluster file pins the founding

**The problem.** On new machines whose volumes had not mounted, `lockstep init` founded a second cluster, and what that one acknowledged was gone once the volumes were back
([L11](bugs/l11-init-without-volumes.md)). A reinstalled machine whose peers had all moved could not tell them from a former cluster's strays ([H18](bugs/h18-all-peers-moved.md)).
Both entries proved that no protocol could do better. Both proofs assumed that the cluster file is the same before and after `init`.

**The decision.** It is not the same any more. `init` hands out a charter as before, and adds `founding = "…"` to the cluster file. No core runs until its own file has that line.
So every cluster that has served is on record in the one thing that a new machine must be given.

| Option | Verdict |
|---|---|
| marks in `founded` beside the file (the earlier fix) | a new machine has none. Deleted |
| each node writes the pin into its own file | no step for the operator, but the copy from which new machines are installed never gets the line, so L11 stays. It is the marks again |
| `plan` draws the founding number | the file is again the same before and after `init` |
| a charter without a salt, so that rival `init`s agree without a first node | machines cloned from an image with a ticket in it would found two clusters under one number |
| the operator copies the pinned file to every host | chosen. It costs one rollout |

**Keeping the step small.** A waiting node reads its file every 100 ms and parses it only if it changed, so no restart is needed. The first version of `init` wrote only to `--cluster` or `./cluster.toml`.
That would have broken twelve of our own fault scripts and every launcher, none of which runs `init` in the file's folder. Nodes now report their file's path, and `init` pins those that its machine has. A cluster on one machine
needs no new step, and on several machines the rollout still has to happen. A line that is appended to the file lands in the last `[[node]]` table, so that mistake has its own message.

**What it deleted.** A charter that is not pinned has no effect, and a folder that has never run drops it for the pinned one. So a node need not check for itself that all others are empty,
nor look for a witness at a listed address, nor call on ever more peers to do so. That search had once stalled the founding of hundreds of secure nodes. `up` needs no marker of its own either.

**What remains.** An operator who installs new machines from a file that predates `init`, mounts no volume, runs `init` without the present file, and rolls out the new pin over the old one, founds a second cluster.

**Tests.** In `cli/tests/program/founding.rs`, `a_cluster_that_no_machine_remembers_is_not_founded_again` and `a_reinstalled_machine_heals_though_every_other_node_has_moved` were the expected failures.
`tests/bugs/init_without_volumes.py` now uses new machines, and fails on `a27f4ec4`.
