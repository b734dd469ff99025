# L35: an incomplete `import --restart` advised a repeat that overwrote later writes

- **Found by** reading, by a model.
- **How it showed.** The error said that running it again would finish it. With `--restart`, that loads every row again.
- **Cause.** One text served both cases.
- **Fix.** The error, the help and the manual say to leave out `--restart`.
- **Test.** `import_restart_advice`.
- **Elsewhere.** The answer `repeated` told a change of tokens, which has no id, to be sent again under its id. It now says to list the tokens.
