# R20. `verify` printed a wrong hash of all rows during a resize

Found by an independent test of the operator's tools, by a model. It exited 0, with a sum that lacked a partition.

## Cause

It summed the partitions of the client's slot map at the end of the round, and not those of the compared epoch. In a growth, an old map would have left new partitions uncompared.

## Fix

A round takes the map before its read. Afterwards it asks a replica that gave a hash for the version of its shape, and counts only if that is no newer. Otherwise it is repeated, with no epoch from under the older map. This needs nothing new of the nodes, so it holds for those of 0.2.0 too.

## Elsewhere

An export takes its map from its snapshots and the logs, and starts again if partitions join or retire. The benchmark shares the fixed code.

## Tests

`hashes_do_not_pass_under_a_slot_map_that_is_older_than_their_epoch`.

## Cost

One more call in each round. If a resize overtakes every round until the deadline, `verify` is refused as `conflict`.
