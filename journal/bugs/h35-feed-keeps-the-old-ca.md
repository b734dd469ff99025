# H35. A change of the CA stopped the feed, and misled the console

Found by an independent test of the guides, by a model. After the change and a restart of the replicas, two of three sequencers refused the feed with `UnknownIssuer`, and an open console called a healthy cluster unavailable.

## Cause

A sequencer's cached channels to the replicas, and the console's client, kept the CAs that they were made with. Each retry kept a channel in the cache.

## Fix

A sequencer drops a channel whose connection fails, and makes the next with the CAs of that time. The console makes a new client when `ca.pem` has changed.

## Elsewhere

A shrink's copy uses the same channels. Connections between nodes already took the newest certificates. The clients had the same mistake.

## Tests

`feed_keeps_old_ca.py`.

## Cost

`ca.pem` is read for each call to a dead replica, and for each overview.
