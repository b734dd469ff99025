# L45. A bad deploy that traps uses up a payment's chosen id

**Open. Its fix needs the next format.** [L40](l40-payment-lost-to-disabled-procedure.md) left it.

**How it shows.** `trap_uses_up_id.py` deploys a module that traps, delivers a card payment's notice under a chosen id, and rolls the module back. Every later delivery gets the first `trap`. The control disables the procedure instead, and the payment commits.

**Cause.** Each abort of a procedure that has begun leaves a receipt.

**Why not in format 19.** Replicas store the receipt, and it counts in their hashes. A replica that left it out would be outvoted by siblings on 0.3.0.

| Design | Verdict |
|---|---|
| The gateway sends the call again under a derived id once the module has changed | Two gateways could each see another version, and the id would have two outcomes. No |
| A receipt names the module's version, and counts for nothing under a later one | An id's outcome would change, against promise 6. A caller who saw *aborted* and paid under a new id would pay twice. No |
| `trap`, `out_of_fuel`, `out_of_memory` and `undeclared_key` are *refused* under a chosen id, and leave no receipt | **Chosen.** It is L40's rule with four more causes. A refusal promises nothing about later attempts, and the caller is told to keep the id |

L40's objection was that an `assert` which turns a payment down must stay final. But the kits have `reject` and `check` for that, and the guide calls a trap a crash. The change needs an upgrade step for programs that use `assert` so.
