# Reconnaissance

## The problem

"Buy listing 7" does not know whose wallet it pays until it has read the listing, but a transaction must
declare its keys before it is ordered.

## Options

| | Cost of a `buy` | Verdict |
|---|---|---|
| The client reads, then declares (Calvin's own scheme) | two ordered transactions | every client must repeat the procedure's logic |
| Submit with what is known, and let each stale run name one more key | one trip through the log for each key: three for `buy` | kept as the fallback when a reconnaissance query is lost |
| The sequencer runs the procedure, fetching rows from replicas | a round trip for each dependent read | puts the sandbox and the catalog in sequencers |
| **A reconnaissance query goes to the replicas**, carrying what it has read | a round trip for each partition visited | chosen |

A reconnaissance query treats a key that it has not read as absent and runs on, so one run finds many keys. It is sent
to all three replicas, and the first answer is used.

## What is validated

The set of keys, not their values: a price may change freely. A real run that touches an undeclared key
is *stale*. It writes nothing, is not recorded under its id, and says which key it wanted. The next
attempt declares everything seen so far, so a listing that flips between a few sellers converges.

Only a run in the order gives an answer. A reconnaissance query that sees "not open" still submits, with the one key
that it needed, because its replica may be behind.

A call that discovers is never answered `saved`: its run may be stale, and then nothing was saved.

The figures under contention are in [hot keys](hot-keys.md).
