# Receipts and timers in an export

An export had no receipts, so a chosen id paid again after an import (R50). And it had the timers as rows, which the feed never deletes ([P23](bugs/p23-copy-keeps-fired-timers.md)).
Both must travel in the default export, since a safe move must not need a flag. Neither may pass for a row.

## The form of a line

Each form was put behind 50,000 rows, and given to DuckDB 2.0.1 as `SELECT sum(value::bigint) FROM 'rows.jsonl' WHERE key LIKE '%/coins'`. The other columns come from reading.

| Form | DuckDB | `.key \| endswith(...)`, `line["key"]` | An older `import` |
|---|---|---|---|
| `{"receipt": ...}`, the first guess | fails: `unknown key`, since it infers the columns from the first lines | fail | refuses |
| a row with one more field, `"kind"` | fails alike | work | refuses |
| only a `value` | works | fail | refuses |
| a row under a reserved prefix | not tried: it is a row | work, and a copy keeps them all | loads receipts as rows, silently |
| **an empty key, and text as the value** | works | work | refuses |

No row has an empty key, so one rule tells both kinds from rows. The lines also survive a conversion to CSV. A reader that counts lines, or loads them under a unique key, must skip them or use `--rows-only`.

## How a receipt is imported

Each is one transaction, `ImportReceipt`, whose id and fingerprint are the receipt's and whose outcome is the first answer. So locks, moves, hashes, change logs and backups need nothing new, and it cannot replace a receipt.
An update with a thousand receipts would be quicker, but a transaction locks only one id. On three shared cores, 300,000 receipts took 6.0 s to import and 0.9 s to export, in one run.

The first position is not kept. In the new cluster it could lie in the future, or be another request's. Without it, the exports of both clusters also stay equal.

A receipt has only the hash of its id, and a slot holds many tags. So `--prefix` exports none, rather than other players' results.

Receipts have no counterpart of the rows hash. They are read under the store's checksums, from the same snapshots and change logs as the rows.

Dated ids' records stay behind, because their dates are in the old cluster's log time.
