# Inserted keys and sent calls

**Problem.** An order takes the best offers, pays their makers and leaves its own. Its caller knows neither the makers nor the new key. [Cohorts](cohorts.md) find those keys for about 3,000 orders
a second, and no design that checks keys in the order can do much more. So the call must be able to declare all that it touches.

## A key that nobody declared

A written range locks its whole tag, so any put under it is safe for the locks. The trouble is the old value. The change log records it, and a host that has borrowed a page does not have it.

| Option | |
|---|---|
| Any key under a written range | The feed's `before` would be wrong whenever the key existed beyond the page. Modules that discover their keys would change their behaviour too |
| Any key that the page shows to be absent | It works on a short book, and aborts on a long one |
| **Only a key that holds the call's own position** | It is new, so nothing need be gathered. No deployed module can notice |

**Wrong guess:** that a position is new by itself. An import brings keys from a cluster with the same positions, and an idle cluster's index is nearly always 0. So the name ends with 32 bits of a hash of the call's seed.
The home still looks the key up before it writes, so even a collision leaves the state hash right.

## Where a sent call waits

These were argued, and only the last was built.

| Option | |
|---|---|
| Under the tag that the sender holds | Each store needs an index of such tags, through checkpoints, transfers and moves. And the follow-up needs that tag's lock, so a maker on a dead partition stops the book |
| One queue for each slot | It scales with the partitions, but a replica must look at up to 16,384 tags after each start and each move |
| In the timers' queues, keyed by position | That takes a written range, so all senders would share 16 locks |
| A timer for each call, named by the request's id | The caller must declare two keys for each call that it might send |
| **One row in the timers' queues, keyed by the request's id** | The gateway can put that key in the place of a fixed one, as it does for timers. So no client changed, and neither did backups, moves or the sweep |

A call that fails or is not due leaves that parcel as an ordinary timer with a serial number. Backoff, listing, cancelling and the import's holds then need no code of their own.
Declared keys are only a start for discovery, so a wrong list cannot strand a payment.

A call that fails is never handed back to its sender. The sender has committed, and a refund can fail just as well.

**Stale reports.** A trailing replica reports parcels that have been emptied. A sequencer therefore remembers each call for a second.

## Following the bottleneck

A book runs on one replica's thread. These are on an idle EPYC of 32 cores, with 8 partitions, 2 lanes, links of 1 ms and 100,000 traders, beside 16,000 trades a second. An order makes 0.7 fills. Each run lasts 5 s, and the engine checks it.

| Orders committed a second | 20,000 offered | 25,000 or 30,000 | 100,000 or 110,000 |
|---|---|---|---|
| first version, one run | 16,356 | 16,865 | 14,878 |
| queues join no contended set; keys are built without `format!` | 18,023; 15,758; 17,302 | 21,143; 18,310; 18,567 | 17,408; 18,484; 14,657 |

The two rows are from different machines of that kind, and the two changes were not timed apart.

- **All payments ran on the book's host.** An expiring order's timer is written twice, which made its queue a hot tag, and that joined the book's contended set. The host ran 73,000 of 75,000 hosted transactions. Now no key of a queue counts as repeated.
- **A fifth of the orders ran twice under load.** An order with two fills passes the least allowance, and an average level under 1/4 gave no slack. It was 8,061 raises for about 41,000 orders. The bound is now 1/64. That came after all the timings here, and its gain has not been timed. A later run on a busy machine, which refused nothing, had 271 raises for 135,000 orders.
- **The rest is flat.** On the host, gathering two pages takes 8%, writing 13%, admission and locks 14%, `send` 4% and `range` 4%. Keys of over 31 bytes make the allocator the largest single item, at 8%.

## What it reaches

The same machine and cluster, before the last change. `tools/experiment --partitions 8 --lanes 2 --up='--delay-ms 1' -- --seconds 5 --rate 16000` takes the flags below. Waits are p99s in ms, and each figure is one run.
No payment was under way 131 ms after a run's last call.

| Flags | Committed a second | Their wait | Trades' wait |
|---|---|---|---|
| none | | | 19.5, 20.4, 20.5 |
| `--order-rate 10000`, first version | all | 51 | 24.0 |
| `--order-rate 15000` | all | 61 | 26.6 |
| `--order-rate 20000` | 18,023; 15,758; 17,302 | the rest were refused | 30.7, 30.2, 31.3 |
| `--order-rate 20000 --buy-bots 0.8` | 13,384 | the same | 42.4 |
| `--order-rate 110000` | 17,408; 18,484; 14,657 | the same | 29.9, 31.7, 29.4 |
| `--cheapest-rate 10000`, with 11,000 lots | all | 43, 39, 43 | 26.3, 24.3, 26.4 |
| `--cheapest-rate 20000` | 15,075 buys | the rest were refused | 36.4 |
| `--cheapest-rate 100000` | 18,473 buys | the same | 134.8 |

So the aim of 20,000 orders a second within 50 ms is missed. At five times that, a book commits 79 to 101% of its best, and the trades beside it wait about half as long again.

On 8 cores with three copies and no delay, `make compare FLAGS='--mixes book cheapest --players 100000 --seconds 5'` gave these in one run. PostgreSQL pays makers atomically and has no expiry, and its buyers skip locked lots.

| | PostgreSQL, at its fastest | Lockstep, at a fixed rate |
|---|---|---|
| orders a second; p99 | 859; 3.3 | 9,964; 20.9 |
| buys and listings a second; p99 | 14,832; 10.0 | 20,997; 27.6 |

Plain checkout, at 160,000 a second on 8 cores, took 29.3, 31.3 and 33.4 µs a trade before, and 31.0, 33.3 and 33.7 after. Those alternated, and each was slower than the last, so they cannot show a change of a few percent.

## The simulator

Its orders insert keys among rows that other requests scan and delete, and send calls that abort, send again, or declare too few keys. After each epoch the oracle holds each ledger against the text of the queues.
154 fresh seeds passed, with no change to the product. The first version of its procedure aborted by the first row of its page, and so for ever: a story caught that.

## Left open

- Senders are not slowed if their calls fall behind. The calls have a share of their own, and cost less than an order.
- All sent calls pass through the 16 queues, so at most 16 partitions do that work, and a sender needs its queue's.
- Sent calls wait while the clocks disagree, although most need no time.
- The feed shows a sent call only when it commits, so a reader of the feed cannot add up what is under way.
- Trades on the book's own partition wait behind it.
