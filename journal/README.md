# Journal

One file for each decision: the problem, the options with their numbers, the choice, and the wrong guesses.

| | |
|---|---|
| [ordering](ordering.md) | lanes and an epoch log; log time; where a request id lives |
| [procedure runtime](procedure-runtime.md) | a WebAssembly sandbox with nothing to restore |
| [storage](storage.md) | checkpoints by ingestion, and why the log is our own |
| [absent keys](absent-keys.md) | why a scan pays only for the rows that exist |
| [reconnaissance](reconnaissance.md) | reconnaissance queries, and validating keys and not values |
| [driver](driver.md) | sockets, timers and the API's cost |
| [client and benchmark](client-and-benchmark.md) | when to hedge, and counting honestly |
| [first version](first-version.md) | `v0.1.0` and its figures |
| [recovery](recovery.md) | checkpoints in mid-epoch, dead partitions, fetching state |
| [catching up](catch-up.md) | one retry schedule for five protocols, and what still differs between them |
| [what a replica asserts](executor-invariants.md) | what panics, what is a fault, and what is repaired |
| [stuck work](stuck-work.md) | requests that wait for a dead partition give up their memory; room is reserved before a loan is fetched |
| [dead lanes](dead-lanes.md) | silence is not health; a deputy that keeps the logs trimmed; long epochs |
| [old disks](old-disks.md) | recovery peers, and the one case that no protocol can tell apart |
| [lost data and recovery](lost-data.md) | why an empty machine is no recovery peer, and `lockstep recover` |
| [the model check](model-check.md) | consensus as a crate, and an exhaustive search of the old-disk rule |
| [replacing machines](replacing-machines.md) | one name, one live process |
| [protocol in the driver](protocol-in-the-driver.md) | making fencing, gossip, request ageing and shedding pure, and simulating them |
| [bugs](bugs.md), [fuzzing](fuzzing.md), [the latest check](final-check.md) | what was wrong, and what found it |
| [simulated costs](simulated-costs.md) | work takes time in the simulator; bounds on memory; service during a fault; the crowd's collapse |
| [hot keys](hot-keys.md) | bundles, renewals, direct loans, floods |
| [contention](contention.md) | gateways name a contended set's host; two rounds; a cadence for bridges; what took a backlog for a failure |
| [adds that commute](commuting-adds.md) | deposits: a fee wallet that joins no bundle, and a sum that cannot fail |
| [stragglers](stragglers.md) | the epoch log against waiting for every lane; throttling; timeouts; coming back |
| [overload](overload.md) | a window that follows the answers, and cheap refusals (superseded by gates) |
| [the catalog](catalog.md) | roll-backs, disabled procedures and revocations that need no particular partition |
| [tenants in the API](api-tenants.md) | one memory budget, a share for each token, and threads for each token |
| [admission by cost](admission.md) | binding allowances, fair shares between tokens, and the hostile-tenant run |
| [gates](gates.md) | one fair queue for each partition, paced by measured waits; what hostile tenants found in it |
| [large requests](large-requests.md) | sharing bytes instead of copying them, and what still stalls a lane |
| [the sent log](sent-log.md) | who is stopped when a partition keeps too many loans, and what enforces the bound |
| [honest mixes](mixes.md) | a test that the limits spare honest users, and what it took to make it see each defect |
| [timers and limits](tuning.md) | one validated place for them, and what seeds found when they shrank the limits |
| [speed](speed.md) | each bottleneck, epochs and lanes, and where the design ends |
| [the fleet](fleet.md) | 630 processes on real machines, where messages cost more than trades; three sizes, and the relevance filter |
| [the message path](message-path.md) | a common tick, one frame a phase, learners, and routing around slow machines |
| [words, layout and the edit loop](renovation.md) | the rename, the crates, and `make quick` |
| [delays and stages](stages.md) | a delay on every link, and timing requests without comparing clocks |
| [security](security.md), [on call](on-call.md), [building on it](building-on-it.md) | tokens, the console, the clients |
