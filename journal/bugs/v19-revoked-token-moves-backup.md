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

`Recovery.Vouch` trusts two sequencers' copies, since the catalog cannot be read before the recovery.

**Cost.** In a secure cluster, a change of the configuration takes one more read, and needs some partition to run. A replica that starts serves callers up to 50 ms later.

**Tests.** `revoked_admin_moves_backup.py`, and crates/cli/tests/program/revoked.rs. That takes its routes from docs/openapi.json and proto/, and adds two that do not exist.

## A node that was cut off or paused

**How it showed.** A second independent test cut a sequencer off during a revocation. There the token listed the tokens, committed a write, and read a row that was written after its revocation.

**Fix.** A revocation also goes into the configuration, as ranges of tenants. Assemblers mark those tenants' transactions as no-ops, like copies that are late. A root token that replaces a revoked one gets a number of its own, and so do the nodes' own reads.
For what it answers alone, a node needs a lease, which ends soon after it was last in touch. A revocation is answered once every node has it or has lost its lease.

Two designs were dropped on paper. Replicas could check the catalog's table, but a gateway says *saved* before any replica has run the request, so a saved write could be lost. A refused connection could count as a node that is down, but a firewall refuses too.

**Elsewhere.** A change of the configuration is checked against the version that it follows. A page of the feed over HTTP was not checked again after its wait.

**What no design can close.** A node that is cut off sees the same as one whose cluster is down, and its copy lists the revoked token beside the operator's. So it gives both the status, and takes both tokens' vouchers and claims, or neither's.
Nodes of 0.2.0 know no such configuration, so the log decides only from format 18.

**Cost.** A revocation is one more version of the configuration, and takes 3.6 s while a node does not answer. So `revoked_admin_moves_backup.py`, with 40 of those, takes over three minutes.
`token list`, hashes and change logs need a majority of the sequencers. After the first revocation, assemblers read each local transaction's tenant, which was not measured.

**Tests.** `cut_off_node_serves_revoked_token.py`, crates/sim/tests/revoked.rs, and `a_node_that_is_out_of_touch_answers_nothing_alone_but_status_and_recovery`.

**What an independent test of the log's revocations found,** by a model. A root token's number depends on the table, so a sequencer without its copy took a new root for the revoked one, and refused even `recover` (`new_root_called_revoked.py`).
The log now names a revoked root by 29 bits of its hash. And a sequencer that woke from a pause took the old epochs in its sockets for a lease (`resumed_node_serves_revoked_token.py`). A lease now needs news that has gone on for a while.
So does the charter after a break, which has no test.

## A node behind a slow link

**How it showed.** A node's links grew slower, up to 8 s. News still came steadily, so a sequencer listed the tokens for a revoked token, and a replica gave it a hash (`slow_link_serves_revoked_token.py`).

**Fix, from format 18.** A lease counts from the start of a round trip. A replica's counts from its question. A sequencer's counts from an echo of its own clock that leads back to the epoch leader, and from there to most members (`epochs/echoes.rs`).

**A first version** refused every reply that took over 250 ms, which would have taken the feed from any replica behind a link that is only long. It also believed the leader without an echo, though followers learn of a commit before a leader whose links are slow.

**Cost.** A node whose round trips take over a second or so answers nothing alone but status and recovery. A sequencer renews no replica's lease once its proof is 1.5 s old, which takes two round trips of about 0.6 s.
