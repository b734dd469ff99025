# T2. Tests that were eased

**How it showed.** The sequencer had a hook, `Submission::forced`, that gave a request the full allowance and let it skip the gates. The stories of stuck work used it, so none showed
that the work could get stuck through the real gates, or that those then stayed open. Other stories had been given longer links, a longer closing timeout and slower elections.

**Cause.** Gates give a large allowance only to a request whose cost the sequencer has learnt, and they spread long runs out. The stories' set-ups were older than that, and were not adapted.

**Fix.** The hook is gone, and so are the longer links, the longer timeout and the slower elections. Most stories hold as they were. These needed a new set-up, and assert what they did before:

- Large requests that are to get stuck are first rehearsed, so that their sequencers know their cost.
- The story of a task that waits for the sent log has loans and shares of half the size. It still fails if the task keeps its booking.
- A write is stranded by killing its lane between its saving and its run.
- The moves that keep a call stale name both partitions, so that one lies between any two attempts. Without the longer links, 7 seeds of 40 had let an attempt slip through. Now none does.
- Long calls gather behind a slow load. A trade's wait is compared with that of an administrator's listing, which passes no gate.

The longer closing timeout had hidden a bug. With epochs of 1 s, a read that passed its allowance had no time for a second run, and its gateway learnt nothing from the first. So it was refused
however often it was sent. Such a run now raises the allowance that the next request gets where there is room. `with_the_longest_epochs_every_node_keeps_serving_and_no_request_is_sent_twice` failed on 7 seeds of 12 without that, and on none with it.

`make contention` judges its hardest load again, as `all-and-bots-buy`. That has not been run since: it needs an idle machine, and the easier `all-at-once` [misses its limits](../../docs/performance.md) already.

**Cost.** None was measured.

## Still open

**The volleys of endless loops** get 8 runs in 4 s, and not 12. Each run takes 16 ms, but a gate must judge it beforehand by its worst case of 33 ms, and rests its token for 730 ms.
Halving that worst case passed the story, and failed three others: checkout's median wait beside endless loops rose to 26 ms against a limit of 15, and its longest to 115 ms against 100. It was dropped.
Resting by the partition's average pace [was evaded before](../gates.md#earlier-wrong-guesses). What is left to try is to have replicas report each long run's own time, and to give back the difference.
