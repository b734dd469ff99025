# P27. Three clients took a full token for a lost connection

Found by an independent test of the clients, by a model. Go, Python and TypeScript retried until their timeout, and answered *unknown*.

## Cause

They did not tell `RESOURCE_EXHAUSTED` from other failures of a call.

## Fix

With gRPC's advice to wait, which only a refusal at the door has, it is the refusal `overloaded`.

## Elsewhere

A batch that finds no room is sent again as single calls, under the same attempts.

## Tests

`full_token_is_unknown.py`. No test has such a batch.

## Cost

None.
