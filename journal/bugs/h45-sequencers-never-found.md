# H45. A client never found sequencers that had all moved

Found by an independent test of the clients, by a model. It had connected to a replica during a restart, or was paused during the replacements, and stayed `unreachable`.

## Cause

Clients asked only sequencers for new addresses.

## Fix

While no sequencer serves, each client asks its endpoints in turn, one a second, and follows a description of its own cluster.

## Elsewhere

All four clients had the mistake. One whose endpoints have all moved too has nobody to ask.

## Tests

`client_never_finds_sequencers.py`, also with `FROZEN=1`.

## Cost

One call a second for each client during an outage.
