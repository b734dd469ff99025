# V9. A token that may not read can learn other players' keys

**How it showed.** In two ways. A node's status named hot keys, contended tags and stuck keys to every token. And a call that declares just enough rows to stand at the limit
is aborted as `too_large` exactly if one more prefix has a row, which spells out keys letter by letter (`tests/bugs/declared_keys_oracle.py`).

**Cause.** Status was not filtered. Declared rows are gathered, and counted, whether or not the procedure touches them.

**Fix.** Status and `/readyz` name keys only to a token that may read (`frontend/frontend.rs`, `report_for`).

What such a token declares is now a guess, like reconnaissance's (`model/discovery.rs`, `conceal_untouched_rows`). If the guesses make a run too large, [R3's search](r3-phantom-keys.md) finds the keys
that the procedure touches, and only those decide the outcome. Without `discover`, the procedure is still held to what was declared. A call on a few keys always fits, and is left as it is.

A caller can time further runs, which would tell it the same. So a prefix that ends within a name is not gathered until the procedure asks for it.

The answer still told, if the procedure touched more than 4,096 keys under a prefix. The call committed while the prefix was declared. Once other rows had got that dropped as a guess, its keys could not all be declared, and it was `too_large`.
Declaring the prefix again would let its untouched rows decide. At first such a call was therefore too large in both cases, which broke the documented limit of 16,384 rows.
Now it commits in both: keys under the caller's prefixes have room of their own, so the search can declare 16,384 of them (`Room` in `model/discovery.rs`). Whether a call fits depends only on its request and on the keys that it touches.
The tests are `a_call_on_thousands_of_keys_…` and `a_token_that_may_not_read_can_write_thousands_…`, which was an expected failure.

**Still open.** The time of a call tells the size of rows whose whole names its caller guesses. Rows are gathered before the procedure runs, and that takes time in proportion to them, so no rule that gathers declared rows can hide it.

We tried the rule that gathers none: all that such a token declares only limits the procedure, and its keys are found run by run. In the simulator:

| Call | As it is | With nothing gathered |
|---|---|---|
| on one key, beside an empty prefix | 1 run, 10 ms | 2 runs, 30 ms |
| the same, beside a prefix of 8 MiB | 8 runs, 460 ms | 2 runs, 30 ms |
| follows a pointer that keeps moving within a declared prefix | 1 run, committed | refused as `stale` after 26 runs |

That closes the leak. But no call of such a token could be *saved*, each would run at least twice, and honest calls on busy data would be refused. Checkout has such a token, so we judged that worse than the leak, and left it out.
What remains untried is to lock the declared keys, and fetch a row only when the procedure asks for it. That needs loans of several round trips.

**Attacked afterwards.** Any procedure that builds a key from an argument still gave the secret away. A key of over 1,024 bytes read as absent while its guessed prefix was declared, and aborted the call once that was dropped.
Such a key now has the same effect in every run (`a_key_that_is_too_long_tells_nothing_…`). So a call that discovers its keys now aborts on one even under a declared prefix.
A gateway also kept two copies of the guessed keys that no quota counted (`a_request_whose_keys_are_guesses_…`). 300 seeds in which every call's keys were guesses gave no wrong answer.

**Fuel told too.** A scan pays for every declared key. Absent keys under a prefix are declared only once that prefix has been dropped. So a call that read such keys, scanned, and came close to the limit on fuel
committed or ran out according to the size of rows that it did not touch.
From format 18, a traced run sets those keys aside, so no scan passes them or pays for them (`set_absent_keys_aside` in `model/workspace.rs`). The run with exactly the touched keys is then the cheapest, and only it may end out of fuel.
By reading, a call that could not pay for its first scan did not count as having scanned, so guessed rows decided there too. Such a scan is now noted (`pass_keys` in `procedure/abi.rs`).
The tests are `the_fuel_for_a_scan_tells_nothing_…`, which was an expected failure, and `a_scan_that_cannot_be_paid_for_is_noted_…`.
Charging the first run for the absent keys was argued and dropped, since calls that commit today would abort. The fix costs one unpaid scan of rows that are already gathered, in a call that ends there.

**Tests.** `status_names_no_key_to_a_token_that_may_not_read` and `what_a_token_that_may_not_read_declares_is_only_a_guess` in the frontend, the tests for a token that may not read in `crates/sim/tests/discovery.rs`, and the script.

**Cost.** For such a token, whatever a note quotes is left out, the names of commands included. Its calls with prefixes, or with about 32 keys or more, are never *saved*, and carry their keys twice.
Under a prefix that does not end with `/` or `}`, they take at least two runs. They cannot touch more than 16,384 keys under their prefixes, reads and writes together, or 4 MiB of names: a token that may read can.
That is open too (`known_issue_v9_a_token_that_may_not_read_can_write_thousands_of_long_keys`). Some bound is needed, since every key may have to go in the log and take a lock, and only fuel limits reads of absent keys.
This one keeps a transaction near the rows that a full allowance pays for, and within the bytes that it could already carry.
Any call with guesses and a prefix that makes over 4,096 accesses takes further runs.
