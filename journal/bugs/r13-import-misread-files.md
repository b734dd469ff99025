# R13. An import misread unusual or flawed files, and exited 0

**Found by** independent tests of backups and of files as people save them, by a model.

| How it showed | Cause | Now |
|---|---|---|
| rows under wrong keys | any row with the cells `key` and `value` became the header | an exact repeat of the header is skipped, with a note. Any other is refused |
| rows swallowed by an open quote; quotes dropped | the parser takes text after a closing quote | each record is compared with its text, and such a one is refused |
| `100` loaded as `10` and U+FFFD | UTF-16 was decoded with replacement | one strict decoder for both formats |
| one key overwrote another | U+FEFF was removed everywhere | it is kept within a cell, and refused at the start of a row |
| UTF-8 rows appended to UTF-16 became one value | they are valid UTF-16 | a stretch of plain bytes with a line ending and a separator is refused |
| a key of spaces was skipped; the first of two `value` columns was taken | | refused |
| the index column of pandas was refused with no cause | it has no name | it is ignored |

**Tries.** Refusing U+0A0D and U+0D0A, which are CR LF misread, would miss LF alone, and U+0D0A is a Malayalam letter. The first rule counted a line's true ending as part of a stretch, and would have refused many lines of Chinese. An independent test of the second, by a model, found that it refused 上本町, so a lone LF counts only at the end of a stretch or in a last line without an ending (`import_refuses_sound_utf16.py`).
Another found that 上本町 was still refused there, and 剧本上 at the end of any line in big-endian. So a line passes if all its doubtful characters are in the first level of a Chinese or Japanese character set (`import_refuses_last_utf16_line.py`).

**What cannot be told.** An open quote that a later quote closes just before a separator is a valid CSV. 上本町 has the very bytes of an appended line `N,g:u`, and is read as Japanese. Such a run beside a rare ideograph is refused; the message says to save the file in UTF-8.

**Elsewhere.** JSON lines shared the lenient decoder. `text::decode` was strict already.

**Tests.** The three tests in `export/import/mod.rs`, `csv_misread.py` and `import_changes_text.py`. **Cost.** Joined files without headers that have byte order marks are refused.
