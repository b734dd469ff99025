# The client and the benchmark

All figures are single runs on a shared 32-core machine, over loopback. Until the last section the
sequencers were six stand-in processes (two lanes) that commit everything after 5 to 10 ms, so the
figures describe the client and the generator, and not the database.

## When to hedge

A paused lane leader must cost its requests under 100 ms. Hedging every request after 30 ms would do
that, and would also double the load just when overload makes every request slow.

So the client watches the *sequencer*. One that owes answers and has sent nothing for 30 ms (or twice
the usual wait) is quiet: all that waits on it is copied to another lane and zone, and it gets no new
requests until it speaks. A request that is merely slow is copied only within a budget of 5%.

| At 100,000 trades/s | p99 ms | worst second's p99 | max | failed |
|---|---|---|---|---|
| a lane leader stopped for 2 s | 12.4 | 50.2 | 80.4 | 0 |
| a lane leader killed | 16.2 | 26.9 | 36.4 | 0 |

The first version had a flaw, found by reading it: when the epoch leader pauses, *every* sequencer
goes quiet, and each request would have been sent three times into the backlog. Now silence in two
zones with no word from anywhere counts as a stall of the order, and suspends all but the budget.

## What a trade costs the generator

A request is encoded once, by its builder, into one buffer. One task owns all requests in flight,
with one heap of review times. The generator draws, sends and settles in turns of 0.5 ms.

| Trades/s, 1.6M players | CPU per trade, client included | late at p99 |
|---|---|---|
| 16,000 | 16 µs | 0.6 ms |
| 400,000 | 5.9 µs | 1.0 ms |
| 400,000, Zipf 0.99 | 5.9 µs | 1.0 ms |

The aim for the client was 2 µs. Its threads take 45% of the profile, about 2.7 µs with HTTP/2 and the
kernel. The profile is flat: copies 14%, finding a player's account 8%, nothing else over 5%. At low
rates the cost is that of waking two threads 2,000 times a second. The generator sleeps on a plain
thread, because tokio's timers tick in whole milliseconds and lateness counts as waiting.

Eight threads on 12 cores offered 800,000 requests a second for 2 s, at most 30 ms late at p99. Asked for twice that, they reached 1,460,000 and ran 290 ms late.

## Choices in the check

- **Unknown outcomes are settled by sending again, not by looking up.** A look-up that finds nothing
  proves nothing while a copy may still be in a lane. And it is done at once, not at the end, because a
  12-minute run outlives the records.
- **The ledger is all sums.** Answers come in any order and from several machines. A set of items, or
  of copy numbers, is the sum of their hashes, which needs no order and merges by addition.
- **Inventories are read in pieces when they must be.** A bot in a 60,000/s drop passes the 16,384 rows
  of one read in 90 s. Copies' names start with what varies, so a longer prefix splits them evenly.
- **A failure is 10^9 ms in JSON.** `null` compares below every number in jq, and as 0 in JavaScript.

## First runs on a real cluster

8 partitions and 2 lanes, with the machine's load average between 45 and 65. Creating 1.6M players took
8 s and checking them 3 s. The check passed in each of these runs, at 16,000 trades/s.

| Run | p50 ms | p99 | worst second's p99 | max | failed |
|---|---|---|---|---|---|
| 1.6M players, 5 s, generator 4.8 ms late at p99 | 14.2 | 32.3 | 35.6 | 45.1 | 0 |
| 1.6M players, 3 s, generator 0.7 ms late | 6.6 | 14.4 | 15.7 | 20.3 | 0 |
| 100,000 players, 6 s, a lane leader stopped for 2 s | 6.7 | 13.8 | 46.6 | 64.1 | 0 |
| 100,000 players, 6 s, the epoch leader stopped for 2 s | 6.8 | 19.1 | 38.1 | 48.7 | 0 |

It also passed at 8,000 trades/s with every process killed in mid-run and restarted 4 s later, after
settling 4,232 requests that had been answered unknown or only saved.
