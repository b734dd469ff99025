# L40. A payment that met a disabled procedure was lost for ever

Found by a study in which a model built a market on Lockstep. A card payment's notice came while its procedure was disabled. The abort left a receipt, so every later delivery got that abort.

## Which outcomes are of this kind

| Abort | Depends on | Now, under a chosen id |
|---|---|---|
| `procedure_disabled`, `unknown_procedure`, `invalid_module` | the catalog alone. No code has run | refused, with no receipt |
| `rejected`, `check_failed`, `not_a_number`, `overflow` | the data | final |
| `trap`, `out_of_fuel`, `out_of_memory`, `undeclared_key`, `too_large` | the code, the request and the data together | final |

A bad deploy can cause the last row too. But nothing tells its trap from an `assert` that a procedure uses to turn a payment down, and that must stay final.

## The designs

1. **Answer *aborted*, and leave no receipt.** Dropped on paper. Every client, `fcd08019`'s too, ends a request at its first abort. A hedged copy could then commit after the enabling, behind the caller's back, and promise 6 would have two answers to one id.
2. **Refuse under every id.** Dropped on paper. *Saved* is answered before the run, and promises an outcome at or before its position. It would also change what every caller without a chosen id sees.
3. **Never answer *saved* to a call under a chosen id.** One line, but a client that has no date yet makes random chosen ids. The same program would get an abort or a refusal by chance.
4. **Refuse only where *saved* is impossible: under a chosen id without `id_is_random`.** Chosen. The log's copy of a call now carries that flag. A drawn id keeps its final abort, and its caller can safely draw another.

A refusal speaks of one attempt, and the clients already report one only if all copies were refused. Within a gateway, a resent copy may still be on its way, so the refusal waits for a copy that follows all the others.
`id_reused` under a retention had the same need, and both now share `refuse_after_run`.

The refusal is retryable, and a 503, so that a webhook's sender delivers again. Today's clients report it at once. Those of `fcd08019` retry with backoff until their timeout, and then report it, or *unknown* if a copy is out.

**Receipts of format 18 with such an abort stay final.** Its documents said to send the call under a new id. Whoever did that would be paid twice if the old id ran now.

Timers have hidden ids, so a timer that meets a disabled procedure is put off and tried again, as before.

## The other trap: declared keys

A later release of the game declared the keys that the first had left to discovery. Late notices then got `id_reused`, whose message advises a new id, and that pays twice.
A procedure cannot see what was declared, so the two are one request. A receipt now keeps the fingerprint that the call would have without declarations. A request carries both fingerprints, so older receipts still match.
Those of calls that declared nothing match every declaration too. Dated ids are unchanged: they last minutes, and a second hash would cost checkout.

## Tests

The stories in `callable.rs`, and `frozen.rs` for the older receipts.
