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

`make contention` judges its hardest load again, as `all-and-bots-buy`.

**Cost.** None was measured.

## The volleys of endless loops

**How it showed.** The story had been lengthened from 4 s to 10. In 4 s its token got 8 runs, and not 12.

**Cause.** Each run takes 16 ms, but a gate must judge it beforehand by its worst case of 33 ms, and rested its token for 730 ms. Nothing put that right afterwards.

**Fix.** A run cannot have held others up for longer than it took from being ordered to being answered. The gateway measures that, and gives back the difference, which shortens the rest
(`Admission::settle`). In an overload results come late, so nothing is given back. Halving the worst case was tried first, and raised checkout's longest wait to 115 ms in other stories.

**Test.** `endless_loops_through_every_sequencer_at_once_do_not_add_up`, at 4 s again. On 24 seeds it had 12 to 16 runs, and no trade waited over 61 ms.

**Cost.** Beside a token that sends only long requests, more trades wait behind one, since it runs several a second. In a short hostile run, checkout's p99 beside `spin` was 21 ms.

## Still open

`make contention` misses its limits. It did on `7b5c920` too, where a drop, a crowd and both with buyers gave ordinary trades a p99 of 13, 21 and 35 to 48 ms, against a limit of 13.
Nothing was refused there. On `082b1e3` the heavy loads are refused in part, because [the fixes](../fixes-cost.md) leave a hot partition's one core less room.
To meet the limits is work on speed, which was not attempted. `tests/bugs/contended_drop.py` shows the miss.
