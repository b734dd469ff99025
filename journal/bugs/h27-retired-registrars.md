# H27. The operator's commands did not know retired registrars

**Found by** independent tests of resizes and of upgrades, by models.

**How it showed.** After a shrink, `replace` refused their names, `upgrade finalise` shut out those that ran the old build, and `status` said that all was well.
A later restart beside a dead sequencer then stopped every write.

**Cause.** Every command took its nodes from `Describe`, which lists only those that serve requests.

**Fix.** A node's status also names the retired registrars, and a sequencer's the joining nodes (`client/other_nodes.rs`). `Describe` is unchanged, since clients and feeds route by it.

| Command | Does |
|---|---|
| `status`, the console | are degraded while a retired registrar is down, and list its build. `--wait` waits for it |
| `replace` | takes its name, and starts it without a sibling |
| `upgrade finalise` | needs its promise, and refuses while nodes are joining |
| `recover` | counted it as absent, and so could refuse for good. It asks it |
| `token` | waits for the new table to reach it |
| `targets` | lists it, with the role `registrar` |

The last three were found by reading. `verify`, the feed and the backup need only rows, and are unchanged.

**Tests.** `retired_registrar.py`, `finalise_misses_retired.py`, and `retired_registrars_are_watched_and_can_all_be_replaced` in `resizing.rs`.

**Cost.** Two fields in `NodeStatus`. Where such nodes exist, a status takes a second round of calls.
