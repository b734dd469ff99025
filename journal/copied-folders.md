# A copy of a folder is not the node

**The problem.** A trial replaced one host of three, stopped the cluster, copied every folder, and started the copies with all addresses changed. They remembered the replacement's address, which overrode their
cluster file, and production heard them under their originals' names. In six runs production was unavailable five times, its log forked three times, and twice a write to the copy landed in it. No dangerous flag was used.

**Cause.** A node believed any caller that had the cluster's id, founding and certificate, and a copy has all three.

## Options

| Option | Verdict |
|---|---|
| the caller says where it runs, and the peer compares that with its own file | the first plan. It misses a copy whose host names resolve differently, since that one says the right thing. It also refuses honest clusters whose files differ, as behind our own test proxies |
| compare the caller's source address | fails behind address translation, and on loopback |
| a hash of all present addresses in the handshake | a file that is brought up to date one host at a time would split the cluster |
| tie a folder to its machine's id | volumes move between machines at one address all the time, and cloned machines share the id |
| **dial back:** hear only the process that answers at the name's address | chosen. It compares no addresses, so a node may later listen on one and advertise another |
| let one node move by editing every cluster file | while the edit rolls out, one peer hears the original and the other the copy, and both are majorities. Making that safe is what `replace` does already |
| stop a node that a peer rejects | one production host with the drill's `/etc/hosts` would stop all the others |

## The three rules, and why each is needed

The model check in `sim/src/copies.rs` drops each rule in turn, and finds a story of three events for each:

| Without | The story |
|---|---|
| dial-back | replace a host, copy, and start the copies where the host names lead to themselves. They call the replacement |
| the refusal to start when only some addresses change | an original's file is made to list a copy, whose own file lists the originals |
| sites, which a whole move changes | `replace` runs among the copies with a file that lists an original. A claim must be believed before it can be dialled back, so it would stop the original's node |

With all three, 62,856 states of depth 3 pass in seconds, and 3,134,046 of depth 4 in nine minutes. Each simulator seed also plays one story of 120 steps. The model's first failure was its own: it let a replaced machine listen at its successor's address. The three runs
without a rule then "failed" for that same reason, so the test now checks which property broke.

A site is a count of moves and a hash of the new addresses. The count alone would equate a moved cluster with a drill from a backup that predates the move. An exact match of one hash would not forgive a typing mistake.
The first version therefore had a hash for each sequencer of lane 0, of which two had to match. The check at depth 4 broke that: replace a host, copy, move the original, and start the replacement's copy with the moved
file and only its own address changed. A node that had missed the replacement then took the copy's claim. Now the hash covers every address, and a folder also keeps the hashes of its file's next two versions.

## Details that mattered

- **The check is a connection of its own.** An ordinary dial makes the peer drop the connection that it had accepted before, so a copy that kept calling would have cost the originals messages.
- **The caller's first messages wait,** and are not dropped, so a failover pays one more connection and no retry timer. That happens once for each pair of processes.
- **Clients.** A copy's `Describe` listed the remembered replacement, so its clients wrote to production directly. A node now hides the address of each peer that rejects it. Failing `Describe` altogether would let one wrong file keep all new clients out.
- **Notes in shared memory** have the site in their name once a cluster has moved. Otherwise a drill on the same machine voids production's notes.

**Cost.** A secure cluster of 129 nodes on four busy cores was ready in 8.5 s, against 6.9 s before, in one run each. Peer ports must be open in both directions. Moving one node by editing the cluster files, which was never documented, now needs `replace`.

## The forced restore that hung

After the fork, the trial put its copy back with `--trust-disk --accept-data-loss`, and the sequencers waited for ever to compare tokens. That copy had run in the drill, so it held parts of two histories.
On `a27f4ec4`, three of four such restores stayed down, with `the log has forked` on some nodes, while a copy that had never run restored. None of those runs showed the trial's exact state, in which all replicas served.
With the fix, both kinds of copy restored, in one run each. The note about tokens is only a symptom: a secure sequencer shows it whenever no transaction can run.

## What remains

- Whatever answers at a node's address is that node. An operator who points production's host names or files at a copy with unchanged files has swapped a disk, and only the rules for old disks apply.
- A copy that sees no move learns that it is one only from a rejection. That once let its clients and its claims reach the original: see [L12](bugs/l12-unmoved-copies.md).
