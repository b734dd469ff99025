# H39. A reader of the feed behind a slow link hung for good

Found by an independent test of the clients, by a model. With 3.3 MB of backlog and a link of 2 Mbit/s, the Go, Python and TypeScript clients gave no page and no error in 35 s.

## Cause

A page holds up to 3 MiB, and each client gave up on it after 8 s, and asked for the same page again.

## Fix

In all four clients, a call may take four times as long as the last page or timeout did: at least 8 s, and at most 10 minutes.
Doubling was tried first. Python and TypeScript then still had no page in 35 s, probably because the link also carries the rest of the page that was given up.

## Elsewhere

Exports had the same mistake, which is [H60](h60-export-on-a-slow-link.md).

## Tests

`feed_on_slow_link.py`. It gives `lockstep changes` 90 s, since that took between 35 and 45 s for the whole backlog.

## Cost

After several timeouts in a row, a reader takes longer to give up on a paused sequencer.
