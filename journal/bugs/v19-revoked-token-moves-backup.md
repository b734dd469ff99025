# V19. A revoked admin token moved the backup, and so all rows, to a target of its own

**Found by** an independent test of the operator's guides, by a model.

**How it showed.** The token's holder kept calling `Configuration.Change` at a sequencer that started without the revocation. It had been down meanwhile, or had lost its copy of the tokens in a change of the CA.

**Cause.** Each route had to ask for itself whether the node's copy might be old. Transactions, the feed and the change logs did. The configuration, the list of tokens and the hashes did not.

**Fix.** `guard::authorize`, which every call with a token passes, asks `revocation::check_route`. In doubt, that refuses every path but a list of status and recovery routes. The routes' own checks are gone.

**The same mistake elsewhere,** found by reading every route, and fixed too:

- A replica's doubt ended with any sequencer's reply, even one that had missed the revocation as well. It could then serve its logs. It waits for a copy that was checked against the catalog.
  0.2.0's sequencers never tell a replica so, and so this holds once the folder has promised format 18.
- `Recovery.GetStanding` and `Found` must work in doubt, and gave away the cluster's secret. A pinned node in doubt gives the founding's number instead.
- A token was checked when a call's headers came. A caller could hold the body back until after its revocation. Every call is checked again once its body is there, and a page once it is ready.
- A sequencer that was paused or cut off has no doubt, and may reach the log before it hears. `Change` and `Resize` first read the catalog's table, as changes to tokens do.

**Tried, and undone:** hiding keys from the status of a node in doubt. That also cut `lockstep recover` out of its notes, in the very outage that needs the advice. A test of recovery caught it.

**What remains.** Such a sequencer still runs the token's transactions for a second or two, as docs/security.md says. Ending that needs the table's version in the log.
`Recovery.Vouch` trusts two sequencers' copies, since the catalog cannot be read before the recovery.

**Cost.** In a secure cluster, a change of the configuration takes one more read, and needs some partition to run. A replica that starts serves callers up to 50 ms later.

**Tests.** `revoked_admin_moves_backup.py`, and crates/cli/tests/program/revoked.rs. That takes its routes from docs/openapi.json and proto/, and adds two that do not exist.

**Seen in a trial,** twice after a cut and twice after a pause: the revoked admin token listed tokens, committed a write, and read a row written after its revocation. It could not create a token or read the feed.

**What remains** is shown by `cut_off_node_serves_revoked_token.py`. A revoked token read a row that was written after its revocation.
