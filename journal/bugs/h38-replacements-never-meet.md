# H38. Replacements that remembered only each other's former machines never met

**Found by** the model of copied folders, in 14 of 60,000 stories. Its operator was then taught to replace such a node again: see [L12](l12-unmoved-copies.md).

**How it showed.** Each of three nodes dialled a machine that had since been replaced again. Correct cluster files did not help.

**Cause.** A remembered address overrides the cluster file, and only a peer could bring a newer one.

**Fix.** A node that has few peers, and cannot reach a remembered address, also probes the address in its cluster file. It takes the claim of whoever answers there, and nothing else.
It still hears only the process at the claim's address. The model's operator only corrects the files.

**Where else.** A node that has missed a join asks the first lane ([L14](l14-stray-join.md)).

**Tests.** `a_node_that_remembers_a_former_replacement_finds_the_next_by_its_cluster_file` in `transport/tests.rs`, and the model, whose stories 0 to 59,999 pass. No test shows it with whole processes.

**Cost.** Up to four probes a second from a node that cannot reach a replaced peer.
