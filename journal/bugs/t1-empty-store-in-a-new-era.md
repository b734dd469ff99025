# T1. An empty replica had "another configuration at epoch 0"

**Found by** the simulator, in seed 61003783 of 0.2.0.

**Cause.** The check was wrong. A replica lost its store after a change of lanes. Until it has fetched a state, it is at epoch 0 with the first configuration of the present era, by which it finds its dispatchers.
The check demanded the founding configuration.

**Fix.** Such a replica is compared with the log's configuration at the start of the era. Every node is still compared with one exact value.

**Test.** `a_replica_that_loses_its_disk_after_a_change_of_lanes_fetches_the_state`, in `crates/sim/tests/restarts.rs`. It also demands that the replica does not serve meanwhile, and ends with the serial run's hash.
