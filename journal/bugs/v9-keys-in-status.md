# V9. A token that may not read can learn other players' keys

**How it showed.** In two ways. A node's status named hot keys, contended tags and stuck keys to every token. And a call that declares just enough rows to stand at the limit
is aborted as `too_large` exactly if one more prefix has a row, which spells out keys letter by letter (`tests/bugs/declared_keys_oracle.py`).

**Cause.** Status was not filtered. Declared rows are gathered, and counted, whether or not the procedure touches them.

**Fix.** Status and `/readyz` name keys only to a token that may read (`frontend/frontend.rs`, `report_for`).

What such a token declares is now a guess, like reconnaissance's (`model/discovery.rs`, `conceal_untouched_rows`). If the guesses make a run too large, [R3's search](r3-phantom-keys.md) finds the keys
that the procedure touches, and only those decide the outcome. Without `discover`, the procedure is still held to what was declared. A call on a few keys always fits, and is left as it is.

A caller can time further runs, which would tell it the same. So a prefix that ends within a name is not gathered until the procedure asks for it.

**Still open.** The time of a call tells the size of rows whose whole names its caller guesses. Any rule that gathers declared rows has that leak, since gathering must be bounded.
Ignoring all that such a token declares would close it, but would make every checkout discover its keys, which loses *saved* and gets contended trades refused as `stale`.

The answer tells it too, if the procedure touches more than 4,096 keys under a prefix: once that has been dropped as a guess, they cannot all be declared, and the call is `too_large`.
Aborting every such call would refuse honest ones, and declaring the prefix again would let its untouched rows decide.

**Attacked afterwards.** Any procedure that builds a key from an argument still gave the secret away. A key of over 1,024 bytes read as absent while its guessed prefix was declared, and aborted the call once that was dropped.
Such a key now has the same effect in every run (`a_key_that_is_too_long_tells_nothing_…`). So a call that discovers its keys now aborts on one even under a declared prefix.
A gateway also kept two copies of the guessed keys that no quota counted (`a_request_whose_keys_are_guesses_…`). 300 seeds in which every call's keys were guesses gave no wrong answer.

**Tests.** `status_names_no_key_to_a_token_that_may_not_read` and `what_a_token_that_may_not_read_declares_is_only_a_guess` in the frontend, the last five tests of `crates/sim/tests/discovery.rs`, and the script.

**Cost.** For such a token, whatever a note quotes is left out, the names of commands included. Its calls with prefixes, or with about 32 keys or more, are never *saved*, and carry their keys twice.
Under a prefix that does not end with `/` or `}`, they take at least two runs.
