# H35. A change of the CA shut running clients out

Found by an independent test of the clients, by a model. It showed at their next connection.

## Cause

Each client read the CA's file once.

## Fix

Go, Python and TypeScript read it whenever they connect again. Rust reads it each second, and makes its channels anew if it has changed. A file that cannot be read changes nothing.

## Elsewhere

The sequencers' calls to replicas and the console had the same mistake, and have their own fix.

## Tests

`clients_keep_old_ca.py`, and `test_a_running_client_follows_the_file_of_its_ca` for all four clients.

## Cost

Those reads.
