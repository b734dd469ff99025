# P15. A Python child could not connect after its parent had closed the client

Found by an independent test of the clients, by a model. It took an error of the feed that the parent had kept.

## Cause

The error's traceback kept a closed node and its channel, and the check at a fork took any node for open.

## Fix

A closed node drops its channel, and no traceback keeps one. That alone did not help: the check counts open nodes and surviving channels, and not closed nodes.

**It came back now and then,** with a second cause. grpcio shuts down on a thread of its own once its last channel is freed. A child that is forked meanwhile waits for ever for that thread.
On three busy cores, 22 of 200 children hung. So a fork after `close` first waits until grpcio's threads have ended, and then none of 200 did. Only Linux names a process's threads.

**A cancelled call still kept the channel,** as an independent test of the fix found, by a model. Only the errors of grpcio lost their tracebacks. A `TimeoutError` from `asyncio.timeout` has the cancellation as its cause, whose traceback kept the call and grpcio's inner channel.
The fork waited 5 s in vain, and the child hung. So every exception that leaves `Node.call` loses its traceback.

## Elsewhere

Calls for tokens and statuses take the same path. Transactions are sent by tasks of the client's own, whose exceptions no caller sees.

A fork beside an *open* client was tried too. With grpcio imported before the client, none of 180 children crashed. With a channel made before that import, one of 180 aborted.
grpcio has then read its settings already, so the client's `GRPC_ENABLE_FORK_SUPPORT=0` comes too late. Such a program must set that itself.

## Tests

`py_fork_after_close.py`, which forks a hundred times, and `py_fork_after_cancelled_feed.py`.

## Cost

The first fork after a `close` waits for the shutdown, and for 5 s if the program has gRPC channels of its own.
