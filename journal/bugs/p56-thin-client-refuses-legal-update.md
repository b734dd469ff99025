# P56. A legal update of 7.5 MB was `invalid` from Java and C#

**Found by** an independent test of the clients, by a model. Its values were mostly zero bytes. Go's committed.

**Cause.** The clients sent all valid UTF-8 as JSON text, at six bytes for each control byte, which passed the body's 32 MiB.

**Fix.** Bytes that would need an escape are sent in base64.

**Tests.** `test_the_largest_update_commits_and_is_watched_over_a_slow_link` in `tests/end-to-end/test_doors.py`.

**Cost.** A third more bytes for such values.
