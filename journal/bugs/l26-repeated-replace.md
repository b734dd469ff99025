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

**What is left.** Nodes of 0.2.0 take no announcement, nor do those whose table of tokens is unconfirmed. They hear the claim from the new machine.
If no other node answers, only the command checks the age. A claim that its witnesses have stored also takes effect late, if they and the new machine all stop before they have told anyone.
Neither has a test.

**A claim that 0.2.0's `replace` left unheard** took effect when its folder was started with `lockstep node`. No receiver can tell it from a new one of 0.2.0. So if the folder has never joined, `node` now asks the cluster as a repeated `replace` does,
and refuses a claim that is not in force (`old_unheard_replace.py`). It still takes effect if the cluster cannot be asked, as without a token, or if the folder was brought along from the old machine (`CASE=moved_folder`).
Such a folder looks like that of every sound replacement, and asking would delay each of their restarts by seconds beside a silent node.

**A try that is not in this release.** A folder recorded that a peer had taken it for its claim's holder. Until then, any process but the `replace` that had made the checks greeted as if it had only remembered its peer's address, so no peer took its claim.
`CASE=moved_folder` then passed once. The other tests of replacements were not run in time.
