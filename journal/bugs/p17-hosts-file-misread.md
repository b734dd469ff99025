# P17. `certs` certified a host that was commented out

**Found by** an independent test of the files that people edit, by a model.

**How it showed.** After `#` was put before a name in `certs/hosts`, a renewal exited with 0, and the certificates were still good for that name.

**Cause.** Every word of the file became a name. Only the flags were checked.

**Fix.** `#` begins a comment. The other words are checked as `--host` is, and an error names the line. New hosts are appended, so comments stay.

**Tests.** `tests/bugs/cases/hosts_file_misread.py`.

**Cost.** A file with a word that is no host must be corrected before the next renewal.
