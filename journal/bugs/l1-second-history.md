# L1. Sequencers on empty folders founded a second history

**How it showed.** The sequencers' volumes failed to mount for one start. The three empty sequencers answered *saved*, and those writes were gone once the volumes were
back: a read found 100 of 120 payments. If only one lane did this, the epoch log committed a cut in the new log, and the cluster never served again. The new log's notes in
`/dev/shm` could also condemn the real disks.

**Cause.** A group whose members all had empty logs took itself for new. From inside, that cannot be told from three missing volumes.

**Fix.** Only `lockstep init` begins a history. [The essay](../../crates/membership/src/founding.rs) has the protocol.

- Consensus has lost its rule for a new group. A founder's logs are marked as intact when they are made, and every other empty log is a lost one.
- The right to be a founder belongs to a folder and not to a name: the charter lists a random ticket of each folder that `init` saw. So a repeated or delayed `init`
  cannot make a founder of a disk that was emptied later.
- A node without a charter runs no core, so it writes no note and answers no probe. It joins only through a member of its own group. That also covers replicas:
  three empty ones could replay a young cluster's log and let it be trimmed beyond their real disks.

A second look found two ways around this, and both are closed:

- With only `data` missing, three replicas kept their charters and replayed a young log, and their real stores were then too far behind. A replica on an empty store now runs
  no core until it hears a sibling's. The test is `a_partition_whose_stores_alone_are_missing_waits_for_them`.
- A waiting node hears of no revocation, so a revoked root token could make founders of an emptied lane. A node now takes a caller's charter only once it has itself found
  [every other node](l9-narrow-second-histories.md) empty. The test is `empty_nodes_take_no_charter_from_a_caller_while_their_peers_have_a_history`.

A copy of a founder's folder from before `init` is an old disk like any other. Put back on a whole lane, it does what a copy from just after `init` does.

Asking the epoch log or the replicas whether a group is new was rejected. It cannot help when their folders are empty too, or when they are merely down.

**Tests.** The model check's `a_group_whose_disks_are_all_empty_does_not_begin_again`, the story `a_lane_on_empty_logs_begins_no_second_history`, and
`crates/cli/tests/program/founding.rs` on real processes. The scripts are `sequencers_founded_again`, `empty_sequencers` and `lane_founded_again`.

**Cost.** A new cluster needs one more command, and all of its nodes must run and reach the first node for it. An empty node waits while both others of its group are down, where it used to
rejoin the epoch log or replay a young log. A sequencer's disk that is lost before `init` has returned can need `lockstep recover`. Folders have a new file, `founding`.
