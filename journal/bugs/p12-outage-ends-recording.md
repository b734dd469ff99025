# P12. An outage ended recording under a reader that kept asking

Found by an independent test of a user's work, by a model. After a partition's outage of 70 minutes, the reader got `changes_gone`.

## Cause

The lease on recording was renewed only after a page had been given.

## Fix

It is renewed as soon as the request's cursor has been checked, so also if the page fails or the caller gives up. It is renewed only while recording is on, since switching it on again drops the stretch that the reader is in.

## Elsewhere

An export renews its lease on a timer, whatever its reads do. While all sequencers are down, log time stands still. A secure sequencer that restarts during the outage and cannot check its tokens renews nothing, but the others do.

## Tests

`feed_lease_in_outage.py`.

## Cost

A request with a cursor does not switch on recording that is off. One without a cursor does.
