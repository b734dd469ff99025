# R29. A late call, a fork or a change of tokens passed a roll-back

**Found by** reading, in an independent test of the clients, by a model.

| After a roll-back | Cause | Fix |
|---|---|---|
| A fork of a Rust client read on | It began with the mark of the first `Describe` | A client and its forks share one mark |
| Rust's urgent change of a module went through | It presented no mark | It presents one, and keeps that of its answer |
| Changes of tokens in Rust and Python, and of the configuration in Rust, went through | Those routes check no mark | `GetStatus` checks one, and each such change follows a status |
| A Rust pipeline whose opening was delayed carried writes | It presented the mark of when it was sent | If the mark has grown, it is checked again before the pipeline is used |
| In all four clients, a delayed call's answer replaced the lost mark | The greatest was always kept | A mark of another branch is kept only if the call presented the client's present one |

Opening a pipeline again until the mark stands still would never end under load.

**Elsewhere.** Go and TypeScript have no calls for tokens. A change of tokens gives no mark, so a client notices its loss only if a transaction has followed.
A delayed single call still runs in the new history, but it was sent before its client saw anything that is lost.

**Tests.** `a_client_that_saw_a_lost_write_can_neither_fork_nor_change_the_configuration` uses real nodes. `a_pipeline_whose_opening_is_delayed_across_a_roll_back_carries_nothing` and Python's test of tokens use stand-ins.
Each client has a test of the rule for late answers. The urgent change has none.

**Cost.** One more status when a busy Rust client opens a pipeline. Clients rely on a mark's first 16 characters being its epoch.
