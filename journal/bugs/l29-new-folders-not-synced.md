# L29. Commands did not sync the parents of the folders that they created

Found by an independent test of the operator's tools, by a model. It showed only under `strace`. No loss was produced.

## The cause

`up` and `backup --to` did not use `files::create_dir`.

## The fix

They do.

## Where else

`join` and `certs` had the same mistake. The other plain calls make logs, a new project, or a migration's scratch folders.

## Tests

`new_folders_are_not_synced.py`.

## Cost

A sync for each new folder.
