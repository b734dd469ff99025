# R61. A CSV's header `player,2027` was loaded as a row

**Found by** a model that read the journal: [R51](r51-unknown-header.md) had admitted it.

**Cause.** A first line counted as a row if its value was a number and no key had a tag. But columns are named after years, and nothing tells `player,2027` from `ann,2027`.

**Fix.** That guess is deleted. Without the header `key,value`, a first line is a row only if its key has a `{tag}`, or with `--no-header`.

Of 43 copies of a sample, saved as spreadsheets and editors do, one loaded another count of rows in silence, besides those without rows: a last line of totals, which is a row like any other.

**Cost.** A file without a header and without tags needs the flag.

**Test.** `a_first_line_that_could_be_a_header_is_a_row_only_on_the_users_word`.
