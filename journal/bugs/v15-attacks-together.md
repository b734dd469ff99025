# V15. All attacks together get checkout refused

**How it showed.** `make hostile SECONDS=180` failed on an idle machine, on `f1a6d79c`. With all attacks together, 3,277 of 130,800 trades were refused, nearly all as `overloaded`,
and a roll-back took 4.8 s. `discovered` alone gave a p99 of 160 ms. `082b1e37` had passed the run before ten attacks were added.

The new attacks found the hole, and the later fixes did not make it. In 32 s of today's attacks together on 16 cores, `082b1e37` failed 16,765 trades and `f1a6d79c` 627.
That is one run of each, and the first had a quarter of the cold rows.

**Cause.** Each refusal of a trade was logged in that run of `f1a6d79c`. All `overloaded` ones came from a partition's gate, as over checkout's own share, and none from the gate for locks.
The attacks kept the wait behind the gate above 50 ms, so it slowed to 1/128 of its pace: eight times for the wait, and 16 times that it had learned.
A token whose light requests take under 1/32 of the time is to be spared the learned part. But it was spared only in the backlog. Its turn in the fair queue was still charged in full,
so it got no more than the flood did. And it had to wait until the flood's grants had drained, which at that pace takes 128 ms for each millisecond.

**Fix.** Such a flow's share is charged as its backlog is, and it has room beyond that of trickles (`sequencer/gateway/gate.rs`). Nothing changes while no slowdown has been learned.

**Test.** `a_few_light_requests_are_spared_a_learned_slowdown_beside_a_flood_too`.

**Cost.** While a gate is slowed, a flood's light requests get their 1/32 sooner too, and its backlog can reach 30 ms, where it was 20.

## Still open

With the fix, one whole run beside other work refused no trade as `overloaded`, and its roll-back took 0.4 s. It still failed: the p99 was 195 ms beside `discovered`, and 236 to 423 ms beside all attacks.
23 trades were refused as `hot_key`. It has not been repeated on an idle machine. `tests/bugs/hostile_together.py` is the expected failure.

- The attacks' loads got checkout throttled for its own share of the disks, though not refused.
- In the run of 32 s, on 16 cores that other work had overloaded, 429 trades still failed. Partitions kept being taken for unavailable, and trades were again refused at their gates, with no learned slowdown in the samples.
- The attacks' locks on checkout's keys held some trades for seconds, and got a few refused as `hot_key`. Why they last so long, and why the roll-back was slow, was not traced.
- [`discovered`](v6-unpaid-work.md#still-open-calls-that-discover-large-sets-of-keys) is unchanged. By reading, a query's allowance bounds the rows that it carries, but not the keys that it has touched,
  so a hop that is charged for at most 64 trades can move 500 KB to and from three replicas.
