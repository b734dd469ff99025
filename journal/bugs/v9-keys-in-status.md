# V9. A token that may not read can learn other players' keys

**How it showed.** In two ways. A node's status named hot keys, contended tags and stuck keys to every token. And a call that declares just enough rows to stand at the limit
is aborted as `too_large` exactly if one more prefix has a row, which spells out keys letter by letter (`tests/bugs/declared_keys_oracle.py`).

**Cause.** Status was not filtered. Declared rows are gathered, and counted, whether or not the procedure touches them.

**Fix.** Only the first way is closed: status and `/readyz` name keys only to a token that may read (`frontend/frontend.rs`, `report_for`).

The second is open. Counting only the rows that a procedure touches would not close it, because a call that passes its first allowance goes through the log again, and
the delay tells the same. It can be closed only by not letting such a token choose its prefixes, which would break applications that declare them.

**Test.** `status_names_no_key_to_a_token_that_may_not_read`. The script is still expected to fail.

**Cost.** For such a token, whatever a note quotes is left out, the names of commands included.
