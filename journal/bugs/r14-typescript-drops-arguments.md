# R14. The TypeScript client dropped arguments

Found by an independent test of the clients, by a model. `execute(pay, 17)` paid twice, and `rollBack("shop", 1)` restored version 2.

## Cause

Options were destructured without a check that they were an object, and JavaScript drops surplus arguments.

## Fix

All options pass one check of their kind and their names. Every method and constructor refuses further arguments. Flags must be booleans, and counts whole numbers.

## Elsewhere

All four clients took an empty id for none, so that a repeat ran again: for a write, that is an error. Python and TypeScript took a roll-back to version 0 for one to the previous code, and refuse it.

## Tests

`no argument is dropped, wherever it stands`, `test_an_argument_that_would_count_as_none_is_an_error`, `TestAnEmptyIDIsNotTakenForNone` and `ts_number_for_options.py`.

## Cost

A program that passes an empty id on purpose must leave it out.
