# H46. The advice to a host that was restored late left the cluster down

Found by an independent test of the operator's tools, by a model. Two of three hosts were restored and started. The third was told to start on empty folders, and nothing ever served.

## The cause

The command took an open port for a cluster that has run. But founders wait for each other, so there was nobody to catch up from.

## The fix

The error and the guide tell the two cases apart. A host whose nodes have never run is restored once the others have been stopped. Only one whose nodes have run starts on empty folders.
The command cannot tell which it is, since an erased folder looks the same, so it still refuses.

## Where else

`join` and `replace` already refuse a folder whose restore has not finished.

## Tests

`a_host_that_is_restored_after_the_others_have_started_is_told_a_way_that_works`.

## Cost

None.

## What remains

The refusal itself: `known_issue_h46_a_host_that_has_never_run_is_restored_while_the_others_wait_for_it`.
