# P22. `/v1/changes` accepted `from` twice

Found by an independent test of a user's work, by a model. The last one won, though the API calls a repeated parameter `invalid`.

## Cause

This route reads its query by hand, since `prefix` and `procedure` may be repeated.

## Fix

A second `from`, `share` or `shares` is `invalid`.

## Elsewhere

The other routes read their queries into structs, which refuse a repeat.

## Tests

`only_prefixes_and_procedures_can_be_repeated`.

## Cost

None.
