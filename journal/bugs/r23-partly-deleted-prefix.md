# R23. `delete --prefix` said that it had no effect

Found by an independent test of the clients, by a model. It exited 4 after deleting 6,000 rows.

## Cause

The last page's answer was given as that of the whole deletion.

## Fix

Once a page has deleted rows, any failure is *unknown* with the code `partly_deleted`, the count and the cause. The command exits 5.

## Elsewhere

All four clients had the mistake.

## Tests

`delete_prefix_exits_4.py`, and a test of a partly deleted prefix in Go, Python and TypeScript.

## Cost

The cause of such a failure is only in its message.
