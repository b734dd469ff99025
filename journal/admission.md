# Admission by cost

**Partly superseded.** Allowances and quotas remain. [Gates](gates.md) have replaced the windows, turns and credit.

## The problem

Whatever is ordered must run on three replicas, and again after each restart. Version 0.1 admitted a request by its size in
bytes, though requests of one size differ a thousandfold in cost. An outside review used that in five ways, each with legal requests:

| One token sends | Effect on version 0.1 |
|---|---|
| one read of a thousand nested, cold prefixes | all three replicas passed 4 GiB, and did so again after each restart |
| 1,000 calls that discover their keys, for a player with 7.5 MB | the same |
| 1,000 calls of an endless loop | the partition stopped for 58 s, and the token could not be revoked |
| 200 calls a second of a bad deploy | the deploy could not be rolled back |
| read-only calls that return 64 KiB | the partition refused everything for ten minutes |

The [hostile-tenant run](../tests/hostile), written from the documents alone, has 22 attacks. Under 14 of them, taken one at a
time, 60 to 100% of checkout failed on version 0.1. With all of them in turn, every node passed 2 GiB.

## An estimate is not enough

The plan was to estimate each procedure's cost from what replicas report, and to admit by that. It fails on paper. A caller
makes cheap calls until the window is thousands wide, and then changes one argument. By the time that the first report
comes back, minutes of work are in the log.

| Option | Why not, or why |
|---|---|
| an estimate, with windows small enough for the worst case | a drop needs thousands of requests in flight |
| run an expensive transaction later, at low priority, while it keeps its locks | needs no second trip, but a caller can name checkout's keys and hold them for as long as its backlog lasts |
| a deterministic budget for each partition and epoch | lanes plan different parts of an epoch, so they would have to agree on a running total, also across restarts |
| **make the estimate binding, like a gas limit, and admit a run that passes it again with more** | chosen: the log never holds more work than was charged for, and outcomes do not change |

Only the last was built. It has two costs. A request that is much dearer than its procedure's usual one makes up to five trips
through the log. And *saved* can be promised only for a run with the full allowance, so under load a `saved_only` request
usually gets its outcome instead, a few milliseconds later. One request of each token at a time gets the full allowance on
credit, which keeps the old behaviour for a caller who sends one at a time.

The allowance also bounds what is read from disk, lent and carried by reconnaissance. A shared loan was the hard case, because an
earlier transaction in its bundle may delete rows, so a lender cannot tell whether a later one will be too large. It can tell from
the rows that no earlier transaction names, and it leaves a portion out only if those pass the allowance.

The fuel limit fell from 50 to 16 million. At 10 million the marketplace could no longer write 4 MB of filler in one call.

## Sharing between tokens

The limiter is the window that already followed the rate of answers, now with one instance for each token and partition. Its floor is what a
token may keep queued, so equal floors give equal shares, as in FAST TCP. It needs no calibration, and it carries no debt out of a failover.

Two rate limiters were considered, and not built. A fixed rate in nominal cost holds only while no request is much dearer than its
price. A charge of cost times queueing delay makes checkout pay for seconds after any failure, because delay from a pause looks like delay from load.

## What went wrong on the way

The figures are checkout's p99 in the hostile-tenant run, with 2 partitions and 2 lanes on 32 cores. Other work loaded the machine during the early runs.

| Symptom | Cause | Change | Before, after |
|---|---|---|---|
| A lone bulk load moved 0.5 MiB/s | each sequencer's part of the floor followed its usage. A rest lowered the usage, which lengthened the next rest | equal parts for the sequencers that carry a flow | |
| Cheap floods from two tokens got 0.7% of checkout refused | together they filled the partition's window, which is first come, first served. They also slowed the ordering, from which their own target delay was derived | a token within its floor skips the shared windows, and the target follows the *least* ordering delay | 469 ms, 82 ms |
| The same floods kept every sequencer 98% busy | the core refused 900,000 requests a second | the connection refuses them undecoded, and the least target delay is 10 ms and not 20 | 82 ms, 32 ms |
| Twelve requests of 8 MiB came at one moment | no sequencer had heard of the others' yet | sequencers take turns, by the log's time | 449 ms, 178 to 211 ms |
| One such request still stalled its lane for about 100 ms | it is copied about 25 times on its way, often into memory that had just been returned to the kernel | fewer reallocations, and freed memory is kept longer | 178 to 211 ms, 71 ms |
| A replay never ended (seed 1851) | with little room for loans, it asked for one epoch's at each 15 ms tick | it asks as soon as it has run out | |

Two holes were found by reading. A caller who gave each request a timeout of 1 ms got its place in the window back while the request still ran,
so a charge now outlives the caller's wait. And a window that grew by what was *charged* could be widened with cheap requests and then filled with dear
ones, so it grows by what was *done*, and never for huge requests.

A second reader then went through the change and every test that it had replaced, and found three more. One large deploy could use up the room that
roll-backs and revocations have while a partition is down, so those now have room of their own. A shared loan was billed to one of its users, so a token
could spend another's quota. And a huge request that asked to hear *saved* skipped its sequencer's turn. Seven of the replaced tests had become weaker
than the originals, and were made as strict again. The one request that a token may run on credit still skips the turns, on purpose: a caller who sends one
request at a time should not wait for them.

## The result

`make hostile` runs each of the 22 attacks in turn and then all together, for ten minutes, beside 4,000 trades a second on 2 partitions and 2 lanes.
Each node has a budget of 1,024 MiB. This is the one full run, on commit `ce41149` and one machine of 32 cores. [Its output](figures/hostile-tenants.txt) has each attack.

| | Target | Measured |
|---|---|---|
| Checkout's p99 | 100 ms | 39 ms, and 10 ms with no attack. Under the worst single attack, requests of 8 MiB, it was 64 ms |
| Checkout that failed | under 0.1% | none of 2,389,665 |
| The largest node | 1,024 MiB | 781 MiB |
| A roll-back or revocation, at the slowest sequencer | 2 s | 111 ms |

A short run is harder, because the attacks change every two seconds and each starts with a fresh burst. One of 44 s had a p99 of 75 ms, and 99.6 ms while all attacks ran together.

## Honest traffic that got checkout refused

A second outside review found honest loads under which these rules refused checkout, and one more attack. Each cure narrows a rule. The figures are
from single runs on a machine that other work kept at a load average of 50 to 80, with commit `c5c4c04` as "before" unless the row says otherwise.

| Load | Cause | Change | Before, after |
|---|---|---|---|
| 100 swaps of 500 legs a second, on checkout's connection | a refused swap set a limit on the whole stream, and the waiting swaps filled that limit | only the refusal of a light request sets a limit | 26% of trades refused, none |
| 200 swaps of 250 legs a second | the same | the same | 38%, none |
| 500 trades of 64 KiB items a second | they raised their procedure's one estimate, until ordinary trades counted as heavy | cheap and expensive runs are averaged apart | 3% with only the change above, none |
| A drop of 250,000 claims a second, beside a second token | the token's share of the partition filled before the key's window, so the flood was not recognised | when that share is full, a key's window is a third of it | about half in the review, none |
| Twelve reads of eight partitions, one through each sequencer | each ran on credit, and moved seven full allowances | the weight counts all lenders, and credit is given only if they can send one allowance in all | 942 MiB and 64% refused, 269 MiB and none |
| Swaps of 1,000 keys, one at a time, beside one read a second | the sequencer waited for turns that no other wanted | a sequencer that carries a flow alone takes no turns | 60 to 100 times slower than alone in the review, twice |

These options were rejected on paper:

- **Keeping a flood to a fraction of its token's share at all times.** A window grows only while requests take less than the target delay, and a fraction of the window
  would shorten that target for every drop. A flood may therefore fill the share, and the token's other requests go first when room opens.
- **Ignoring a token that sends little.** A small shop's checkout also sends little, and needs the protection most.
- **Estimating by the cheapest recent run.** Reads whose sizes vary would nearly all run twice.
- **Charging for every lender at the whole allowance.** A swap of 64 keys in a large cluster would have been huge. Allowances below the full one
  decide no outcome, so they are divided among the partitions, and their parts add up to less than four times the whole.
- **Skipping turns whenever no other sequencer lists the flow.** That holds at every sequencer in the first moment of a burst. A sequencer
  first waits until one huge request has been answered.

A token at its quota of records is refused even for a repeat. Only a replica can recognise a repeat, and what reaches a replica must run, so this stays.
A look-up gives the outcome instead.

The stories in `sim/tests/checkout.rs` bound checkout's wait in simulated time. Without turns, the longest wait beside volleys of endless loops rises from 31 to 119 ms.
Without the floor's bypass, floods from eight tokens get checkout refused.

## What is left

- Beside checkout, only 40 to 70 huge swaps a second are served, however idle the cluster is, and the rest are refused.
- A flood of expensive requests, or of writes to one key, is no longer refused undecoded, so it takes more of a sequencer's time.
- Beside a second token, checkout's p99 during a drop that is too fast to serve was 27 to 910 ms in five runs on the shared machine, and 41 to 1,618 ms without that token.
  In four of those runs the drop was served at a fifth to a third of its rate alone.
- `make hostile-wide` missed its limit once, on the shared machine: checkout's p99 was 175 ms, against 84 ms before the attack began. On an idle machine
  it was 22 ms, and `make hostile SECONDS=128` gave 32 ms, against 42 ms before these changes. With the new message path they gave 16 and 28 ms, and with contended sets [they give](figures/hostile-tenants-short.txt) 20 and 38. One such read still moves 56 MB to its host.
- [The mixes](figures/mixes.txt) show what the heavy classes still suffer: with 3 ms of added delay, six in ten huge swaps are refused.
- A client that spreads huge requests over several sequencers still waits for turns, which move in steps of 100 ms on a quiet cluster.
- One request of 8 MiB delays everything behind it in its lane by about 70 ms. Pacing makes that rare but not shorter, and it sets the worst figure above. [Fewer copies](large-requests.md) have since shortened it, but not removed it.
- Beside live traffic, a token's huge requests run about a tenth of the time or less. A bulk load should use smaller requests, and nothing yet lets an operator give a token a larger share.
- The shares of the memory budget bound the structures that grow, and their sum leaves room for copies in passing. The budget is not enforced by the allocator. A burst is stopped at admission, so it can pass a quota by what was already in flight.
- The catalog has a limit of its own, and no share of the budget. ([Only 32 MiB of it](catalog.md#code-on-disk) is now in memory.)
