# R15. Python sent a call's lists as they were later

Found by an independent test of the clients, by a model. With one list reused for three calls, the last player got all three prizes.

## Cause

`Call` kept the caller's lists, and a coroutine read them only when it started.

## Fix

`Call` and `Read` copy their lists. `execute` and `save` encode at once and then return a coroutine, which also covers an `Update` that grows afterwards.

## Elsewhere

Python's `create_token`, TypeScript's `feed` and the procedures of Go's `Feed` were read late too. Rust owns its requests.

## Tests

`test_an_operation_keeps_its_lists_as_they_were_given`, `test_an_update_is_sent_as_it_was_when_the_method_was_called` and `py_encodes_late.py`.

## Cost

A `TypeError` comes from the call, and not from awaiting it.
