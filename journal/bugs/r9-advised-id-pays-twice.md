# R9. The id that a command advised was another id

Found by an independent test of the clients, by a model. Pasting the advice paid twice if the first key's tag had apostrophes or was not text.

## Cause

Ids were escaped for reading, and put between bare quotes.

## Fix

Ids are quoted for a shell. One that is not plain text is printed as `{"base64":"..."}`, as JSON has it, and `--id` and `explain` read that form. With `--json`, an answer that settles nothing has the `id`.

Bash's `$'...'` was the first idea. It cannot give a zero byte, which a player's number in binary usually has, and `sh` reads it as another id.

## Elsewhere

`changes` and `explain` print ids in the same way. `timers` quotes its arguments, and `try` its flags, for Bash. Keys and values in tables are still escaped for reading.

## Tests

`every_id_comes_back_from_a_shell_as_it_was` and `advised_id_pays_twice.py`.

## Cost

An id whose own text has that JSON form must be given in base64.
