# T2. Tests that were eased

**How it showed.** The sequencer had a hook, `Submission::forced`, that gave a request the full allowance and let it skip the gates. The stories of stuck work used it, so none showed
that the work could get stuck through the real gates, or that those then stayed open. Other stories had been given longer links, a longer closing timeout and slower elections.

**Cause.** Gates give a large allowance only to a request whose cost the sequencer has learnt, and they spread long runs out. The stories' set-ups were older than that, and were not adapted.

**Fix.** The hook is gone, and so are the longer links, the longer timeout and the slower elections. Most stories hold as they were. These needed a new set-up, and assert what they did before:

- Large requests that are to get stuck are first rehearsed, so that their sequencers know their cost.
- The story of a task that waits for the sent log has loans and shares of half the size. It still fails if the task keeps its booking.
- A write is stranded by killing its lane between its saving and its run.
- Long calls gather behind a slow load. A trade's wait is compared with that of an administrator's listing, which passes no gate.

**Cost.** None.
