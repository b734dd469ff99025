# What a replica asserts

**The problem.** A review counted two run-time assertions in the executor. The simulator checked it
from outside, but in production a leaked lock or a loan that was never returned would have shown
only as a stall, long after its cause.

**What may panic.** Three kinds of thing can be wrong, and each has its own response.

| What is wrong | Response | Example |
|---|---|---|
| the replica's own bookkeeping | panic | a lock outlives its task; checkpoints finish out of order |
| the order that a dispatcher sends | `Fault::Fork` | slices whose epochs or log time go back |
| the content of a row | repair from a sibling | the state hash differs |

So no assertion looks at a row's value or at a hash. Nor does any assume that a loan is sent once:
a replica that restores a checkpoint sends its unfinished loans again.

**Where they run.** A check for each task must take constant time. Checks that look at every entry
run when a checkpoint is taken, which copies those entries anyway. "Everything drains to zero" is
checked whenever no task is queued. To check that only a holder releases a lock, a list of holders
would cost an allocation for each shared lock. A lock instead keeps the exclusive or of its holders'
ids, which is exact for an exclusive lock, and can miss a mistake among shared holders.

**Not asserted.** An early row set that no task ever uses would stay in the inbox. Only a faulty
peer could send one, so it is no reason to panic, and nothing reports it. Bytes from a peer that
pass their checksum but do not decode still panic, as `codec::each` explains.

**Limits.** The executor's timers and limits moved to `tuning/executor.rs`, where seeds shrink them.
The assertions found no bug in 3,000 seeds. The shrunken task queue [found one](bugs.md): a replica
with a full inbox fell ever further behind, but had never queued enough tasks to say so. Sizes that
belong to a data structure (pages, shards, a tag's first load) remain constants. The assertions'
cost has not been measured.
