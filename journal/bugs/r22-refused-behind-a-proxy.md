# R22. A request that was refused took effect

Found by an independent test of the clients, by a model. Behind a proxy that repeats requests, 40 of 87,214 did. A script that repeats refused payments showed it for all four clients.

## Cause

A client concludes *refused* from the answers to the copies that it has sent. It never hears of a proxy's twin.

## Fix

Each status has a ticket, and each copy names its attempt by a ticket and a count. A sequencer takes only attempts under its own process's tickets, and each once. Any other is *unknown*, and is sent again under its id.
The sequencer keeps runs of attempts for each token, and takes nothing below what it has forgotten.

Three ideas were dropped on paper. To call every refusal *unknown* would hide overload. To record refusals in the log would need the capacity whose lack causes them. A header alone is lost when a proxy repeats one message of a pipeline.

## Elsewhere

A unary call can be refused before its body is read, so it has the attempt in a header too. The first try took that only from `Execute`, so the creation of a token was refused because its own twin had the name.
Every unary call takes it, and the clients send it with changes of tokens and of the configuration, and with the steps of a resize.

Not covered: HTTP, sequencers of 0.2.0, and a refusal that comes before the attempt is read. That is `unauthenticated`, or `history_changed` for a batch, after a twin has run.

## Tests

`refused_behind_repeating_proxy.py` in both cases, and the tests of `attempts.rs`.

## Cost

19 bytes, a pass over the request's fields and a short lock for each request, which was not measured. Up to 400 kB for each token, outside its share.
A token with over 8,192 busy connections to one sequencer gets some needless retries.
A change of the configuration takes one more round trip.
