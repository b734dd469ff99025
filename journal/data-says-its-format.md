# Data says its own format and era

**Problem.** A node's folder got its new format, and its right to found an era's logs, once and for all. Its `data` can be a volume that comes late, or a store that must be mended first.
So the folder said what only the data could know, and [L41](bugs/l41-finalise-loses-partition.md) and [H100](bugs/h100-era-under-mount-point.md) followed.

**Choice.** The folder's format covers only its small files. A store is converted by the job that restores its checkpoint, which every path ends in: a start, a mending, a state transfer, a volume or `doubted-N` that is put back.
A sequencer's right to found is a mark in the data that held the last era's logs.

| Question | Chosen | Rejected, by argument |
|---|---|---|
| Who converts a store? | The restore, with a reader that `crates/migrate` passes in. The survey of a damaged store uses the same reader | A salvage before the conversion at the start: it mends only what parity can, and does nothing for a volume that is late. Handing the folder back: 0.2.1 refuses the folders that 0.3.0 has stamped |
| Convert in place, or at each read? | In place, so a recipient on 0.3.0 can use what this replica donates | At each read: every reader of a summary would need the earlier format |
| A store that the old program never settled? | The reader steps over its loans and sent log, whose types a test pins | Fetching a sibling's: all three can be like that |
| A store that has missed the pause? | It stays as it is, and its replica looks for a donor | Marking it as a mixture: that cannot be undone, and rests on the folder's era being right |
| What shows that logs may be founded? | A mark in the data, with a copy in the folder | Any logs of the era before: a sequencer that once ran without its volume leaves such logs under the mount point |
| Data without a mark? | It runs like a lost log, and the right stays with the marked data | Waiting: a volume that is gone for good must be replaceable without a command |
| Where is an unused right kept? | In the folder's mark | In the file `era`, as first built: after a return to 0.3.0, that release founded over live logs. The same test found it: `going_back_founds_over_logs.py` |
| An era that 0.2.1 or 0.3.0 has left, so that there is no mark? | Intact logs of an earlier era count, while that release's right is unused | The time of the logs' last write: an idle lane writes nothing. To count such logs whatever the record says was built first, and an independent test, by a model, had it found a running era again, under the mount points: `unmarked_era_founded_again.py` |

The new files are `founder`, in the folder and its data, and 0.3.0 ignores or deletes them. So the format is still 19.

## For the next format

- Its reader of summaries must read format 19 with loans and a sent log, since a store can be damaged or absent at any handover. It should keep reading 18, which costs only `types.rs`: a volume can stay away for two upgrades, and must then count as having missed the pause, and not as damaged.
- A cluster of format 17 or 18 rises in two steps, if the package has both earlier programs. While this program runs `lockstep-format-18`, it keeps its own successor in `LOCKSTEP_SUCCESSOR_OF_19`, so the second `finalise` needs no restart. That has not been run, since no such program exists.
- `founder` is plain text, and must stay readable.
