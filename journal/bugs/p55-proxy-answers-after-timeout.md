# P55. The proxy answered after 3 s, whatever `timeout_ms` was

**Found by** an independent test of the clients, by a model. With frozen sequencers, a payment with a newer mark than the proxy's and a deploy without a version took 3.0 s, with a timeout of 200 ms.

**Cause.** The check of a mark and the search for a sequencer each had a fixed timeout, which came before the request's own.

**Fix.** The door waits for a mark's check only as long as the request's timeout, and takes the wait off that timeout. It reads the body for this only if the check needs a sequencer.
A module change has one deadline for the search and the call. It gets its second try, on the administrators' room, only if some sequencer said during the first that it serves.

We considered checking the mark after the route has decoded the request. But then a route could answer, with the proxy's mark, a caller whose own had never been checked.

**What it does not do.** A module change's second try has a timeout of its own, since its first may have spent the whole timeout waiting for room. A pipeline's mark is checked before any of its requests is read.

**Tests.** `proxy_answers_after_its_timeout.py`.

**Cost.** One more status from each sequencer for each call on modules through the proxy.
