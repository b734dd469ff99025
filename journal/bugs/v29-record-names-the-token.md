# V29. `GetRecord` gave the number of another's token

Found by an independent test of access control, by a model. The role `explain` is meant to see nothing of other tokens.

## Cause

The change log's entry was sent as it is stored.

## Fix

Unless the caller is an admin, the number is 0. That of timers stays, since it is no token's.

## Elsewhere

The feed gives only whether a timer made a call. The role `backup` sees all tokens' hashes by design.

## Tests

`a_record_names_its_callers_token_only_to_an_admin`.

## Cost

None.
