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

## Calls that discover many keys

The marketplace's `swap` aborts at the first wallet that seems empty, so each run finds only one or two more keys. An outside
review found that a swap among 60 players was refused as `stale` every time, on an idle cluster. Its query passed the least allowance,
16 rows, and ended without saying so. Each stale run then found one key, and 24 stale runs were allowed.

- **A query now reports that it ran out**, and is admitted again with eight times as much, up to 512 rows. It goes on from where it was.
  A key that does not exist counts as a row, since otherwise a procedure could make its query grow without bound.
- **A stale run counts towards the 24 only if it gets no further than an earlier one.** A run reports its *depth*: the number of
  reads, writes and scans before its first undeclared one. Procedures are deterministic, so on unchanged data the next run is always deeper.
  A call that takes "the next in the queue" stays at one depth, and is refused as before.

| Other ways to tell discovery from change | Why not |
|---|---|
| no limit but the timeout | a call that races for a hot row would lock more keys with each attempt, for seconds |
| count a run that leaves a declared key unused | a run that takes an unread key for absent follows a wrong path, and so declares unused keys with no change of data |
| count a run only after a query that finished | a procedure that needs more fuel than a query may have would never be counted |

A hostile procedure can have a stale run for each key that it may declare. Each run is admitted and charged like a new request,
so the caller gains nothing over sending new requests.

**A wrong guess:** that a query which is not admitted at once can simply be skipped. In the simulator, a call that arrived while its
flow was resting took 300 stale runs. A query is now offered again after each stale run, until one has been admitted.

Swaps among 300, 600 and 1,000 players now commit in 0.2, 2.3 and 6.5 s, in one run on a busy, shared machine. Beyond 512 keys,
declaring them is much the better way.

The figures under contention are in [hot keys](hot-keys.md).
