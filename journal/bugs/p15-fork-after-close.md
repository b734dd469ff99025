# P15. A Python child could not connect after its parent had closed the client

Found by an independent test of the clients, by a model. It took an error of the feed that the parent had kept.

## Cause

The error's traceback kept a closed node and its channel, and the check at a fork took any node for open.

## Fix

A closed node drops its channel, and no traceback keeps one. That alone did not help: the check counts open nodes and surviving channels, and not closed nodes.

## Elsewhere

Calls for tokens and statuses take the same path.

## Tests

`py_fork_after_close.py`.

## Cost

None.

**Still open.** With the fix, the script was clear in two runs of the quick scripts, and said *OPEN* in a third. That is not traced, so `py_fork_after_close.py` is an expected failure.
