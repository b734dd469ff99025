# H46. The advice to a host that was restored late left the cluster down

Found by an independent test of the operator's tools, by a model. Two of three hosts were restored and started. The third was told to start on empty folders, and nothing ever served.

## The cause

The command took an open port for a cluster that has run. But founders wait for each other, so there was nobody to catch up from.

## The fix

A first try only mended the advice. The command asks the running nodes. It goes on if all pin the restored founding, none is this host's, and one of this host's groups has no member that serves.
It cannot tell an erased folder from one that was never filled, and need not: a restored folder is then an old copy of the node's, which catches up before it votes.

## Where else

`join` and `replace` already refuse a folder whose restore has not finished.

## Tests

`a_host_that_has_never_run_is_restored_while_the_others_wait_for_it`.

## Cost

In a secure cluster, a late host needs the root token.
