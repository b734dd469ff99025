# L26. A `replace` that nobody had heard later shut out a node that served

**Found by** an independent test of the operator's commands, by a model, and by reading for [L14](l14-stray-join.md)'s mistake elsewhere.

**How it showed.** `replace` ran behind a firewall, and the operator went back to the old machine. Later the same command took its unheard claim for a restart, checked nothing,
and stopped the old node while its lane needed it.

**Cause.** The checks held for the moment at which the folder stored the claim, but the claim took effect whenever a peer first heard it.

**Fix.** The command waits until it reaches some peer port. After its checks, up to three running nodes store the claim through the API, and only then does the folder.
They refuse it if another claim has come first. Only nodes at the addresses of the cluster file are told, since a remembered address can lead from a copy to its original.
A repeated command counts as a restart only if the cluster knows that very claim, or cannot say.

Announcing alone was the first try. It was safe, but a machine behind a firewall then shut the old one out at once, for nothing.

**Third try.** The command voided checks that were over 20 s old, but looked only once. An independent test of the fix, by a model, paused it between two announcements, and it later shut out a serving sequencer.
So the receiver judges the age. Before its checks, the command gets a *lease* from each node, which names that process and a time on its clock. The node takes a claim only under a lease that still holds,
and looks again on the core's thread. If nodes gave leases and none confirms the claim, the folder does not store it.

**Tests.** `repeated_replace_skips_checks.py`, `paused_replace_shuts_out_server.py`, and `a_replacement_that_reaches_no_peer_cannot_later_shut_out_the_next` in `rivals.rs`.

**Cost.** One more call, `Recovery.Announce`. A repeated `replace` waits up to 3 s longer for silent nodes before it starts its own.

**Fourth try: claims that no node has stored.** Nodes of 0.2.0 take no announcement, nor do those whose table of tokens is unconfirmed, and the `replace` of 0.2.0 makes none. Such a claim still took effect whenever its machine first reached a peer.
`node` asks the API about the claim if its folder has never joined, and refuses one that is not in force. That alone missed nodes without a token, folders that were brought along, and a command that was left running.

Now a folder records that a peer has taken it for its claim's holder. Until then, only the `replace` that has made the checks offers the claim as news, and only for 20 s. Any other process greets as if it had only remembered its peer's address,
and no release takes a claim from such a caller. Peers that know the claim hear it, and the others refuse it as they do a copy.

Release 0.2.0 ignores the record, and drops it when it writes the file. So a claim that 0.2.0 makes never inherits it, and a sound replacement that has run 0.2.0 gets it back from the first peer that knows its claim.

`old_unheard_replace.py` in both cases and `cut_off_replace.py` show it. `replacements_roll_both_ways.py` guards the sound replacements.

*Cost.* One more write of `membership`. A replacement that has not been heard on this release waits until a node that knows its claim is up. If none is left, repeat its `replace` with `--accept-data-loss`.

**A regression.** That try first dropped the question to the API. An independent test of the fix, by a model, showed that peers then took the claim by *searching*: they dial the cluster file's address when a replaced node is down for a few seconds,
and believe whoever answers (`search_takes_unheard_claim.py`). So the question is back.

**What the fourth try left.** A peer that dials the machine still takes its claim, where that question is not asked or not answered: with a folder that was brought along (`CASE=moved_folder` of that script), or without a token.
The machine cannot keep silent, since a peer that knows a sound claim must dial back before it shows that it does, and a peer of 0.2.0 does not say why it dials.

A machine that itself still runs 0.2.0 offers its claim as before, until the upgrade is finalised (`old_unheard_replace.py` with `CASE=old_machine`). It sends the very bytes of a sound `replace` of 0.2.0, which must keep working, and a peer of 0.2.0 takes them by its own code.
An upgraded peer could refuse while it hears the node that serves. That was not built: it fails at that node's next restart, and would refuse the sound replacement of a node that only the operator cannot reach.
And a claim is in force once a running node has stored it. If those nodes and the new machine all stop before they have told anyone, the others learn of it late, as they would of any news.

An independent test, by a model, showed one more way, which the earlier code had too: the stray machine starts while the cluster is down, and the real one comes 10 s later. `boot_takes_unheard_claim` shows it, even with all nodes upgraded and finalised (`CASE=finalised`).

**Fifth try: the receiver refuses.** All those ways had one cause: a node took the claim of whoever answered its dial. The machine need not keep silent, if it can say that its claim is *unconfirmed*. So the hello ends with that flag, which older releases ignore and do not send.
A node learns nothing from such a claim, dialled or not, and hears its holder only if it knows the claim already. The question that `node` put to the API is deleted.

**The escape for no witnesses stays.** It was to go too: `replace` goes on if no node gives a lease. But by reading `frontend/services/recovery.rs`, no node of a secure cluster gives one while its tokens are in doubt, or while it is out of touch with the epoch log.
So a claim that no node has stored needs no 0.2.0, and deleting the escape would bar `replace` from a secure cluster that is down for want of sequencers. Giving leases there would let a revoked token shut out nodes.
With the flag, such a claim counts only for the 20 s of the command's own lease, and only from a machine with the node's certificate.

**What is left** is done by 0.2.0's own code, and the changelog warns of it. A stray that runs 0.2.0 offers its claim (`CASE=old_machine`), and a peer that runs 0.2.0 takes the claim of whoever answers its search. The deleted question had kept some upgraded strays from such peers.
As with any news, a peer that is paused with a hello unread takes its claim late.
