# R51. A CSV's unknown header was loaded as a row

`player,coins` became the row `player`, with a note on standard error and exit code 0.

Demanding a header or a flag of every file would have broken the documented files without one, the tutorial's among them. Comparing the first line's types with the others', as spreadsheets do, tells nothing where all values are text.
So a first line is a row only if no header is likely to look like it: its key has a tag, or its value is a number in a file without tags. All else is refused until `--no-header` settles it.

`player,2027` above keys without tags still passes for a row, with the old note. It cannot be told from `ann,2027`.

Of 83 copies of two samples, saved as spreadsheets and editors do, none changed the count of rows silently, except those that had no rows. A title above a file without a header is now refused too.

Test: `a_first_line_that_could_be_a_header_is_a_row_only_on_the_users_word`.
