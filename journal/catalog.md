# The catalog: undoing a deploy, and revoking a token, on a cluster in trouble

## The problem

An outside review deployed a procedure with an endless loop, and could not replace it: the next deploy
waited behind the calls that it was meant to stop. There was no command to list modules, to restore
earlier code, or to turn one procedure off. Reading the code showed two more weaknesses. Every deploy
began with a listing that only partition 0 answered. And the table of tokens was a row, so no token
could be revoked while that row's partition was down.

## The choice

Every control operation now consists only of operations on the catalog. Every partition has a copy of
the catalog and these operations take no locks, so the gateway can admit them ahead of everything else,
and any one partition can answer.

| Where the table of tokens could live | Cost |
|---|---|
| a row, as before | it depends on one partition, and waits for that partition's locks and checkpoints |
| the epoch log, held by the sequencers | it would need no partition at all, but the sequencers would need durable state that outlives the trimming of their logs |
| **an entry of the catalog** | one partition must be running. Nothing new is needed, since a deploy of version N+1 is already a compare-and-set |

| How to roll back | Cost |
|---|---|
| read the old code, and deploy it again | up to 1 MiB comes out of a replica and goes through the log again, when the cluster can least afford it |
| **a revision that names the old version** | one more operation in the log. It is a few bytes, and its result depends only on the versions before it |

The first plan was the former. Disabling a procedure is a revision too, so it has a position, a place
in the state hash, and the same protection against late copies as a deploy. It still reads the module's
code once, to refuse a misspelt name, because the catalog does not know what WebAssembly exports.

## Wrong guesses

**"Roll back to the latest earlier version with different code."** After good code, bad code and a
roll-back, that version is the bad one. An operator who repeated the command, or two operators who each
ran it, would put the bad code back. So each version records its *origin*, the version whose deploy
supplied its code, and a roll-back looks only before the origin. A repeat now goes further back, or
aborts if there is nothing older. That is not harmless either, and nothing can tell a repeat from a
wish to go back twice. Copies that a client resends are safe, because they name the version to create.

**"Limit the current code of all modules to 32 MiB."** That does not bound memory: 1,024 modules whose
current code is tiny could each keep three builds of 1 MiB. Counting all kept code would bound it, but
could refuse the deploy of a fix. So a module counts as its largest kept build. Replicas then keep at
most 128 MiB of settled code, and a roll-back or a fix of the same size always fits.

## Code on disk

At first all kept code was in memory, and each checkpoint's summary held all of it. An outside review deployed
132 MB, which the limits allow, and then filled the cache and the idempotency records. Replicas with a budget of
512 MiB peaked at 660 to 721 MiB.

| Option | Code in memory, at most | Verdict |
|---|---|---|
| store each build once, and keep all of them in memory | 128 MiB | the other shares already add up to 388 of 512 MiB |
| load any build when it is first called | none | every call would have to look for its code first, and a restart would be slow to find the table of tokens |
| **store each build once, and keep in memory only the builds that can run** | 32 MiB | chosen |

A build is a row under its digest, so a state transfer copies it like any row, and skips it if the recipient has it.
The *stored* hash covers builds, so a scrub or a transfer notices a damaged one. The *state* hash does not, because
replicas store and delete a build at different times. A roll-back still takes effect at its position, and only the calls
of that module wait for the one read of the disk. The same test now peaks at 416 to 431 MiB. Each figure is from one run on a shared machine.

## Not done

- A call that was ordered before a roll-back still runs the bad code. How long the roll-back takes to
  be felt therefore depends on how much work admission has let in.
- While a task waits for a dead partition, the code of every version since that task stays in memory.
- A module cannot be deleted, and each version's description, a few hundred bytes, is kept for ever.
- The Go and Python clients have the new messages, but no methods for them.
