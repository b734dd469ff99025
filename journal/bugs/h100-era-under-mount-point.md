# H100. Sequencers founded an era under their mount points

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Sequencers lost power as they restarted for a new era, and started before their volumes were mounted. They confirmed writes under the mount points, and the cluster stopped when the volumes came. A change of lanes did the same.

**Cause.** The right to found was in the folder's file `era`, and was used up on whatever `data` was there.

**Fix.** The right is [a mark in the data](../data-says-its-format.md) (`node/era_logs.rs`). On other data the sequencer runs as one that has lost its logs, and keeps the right.
A sequencer that hears of the era while its volume is away also founds once that comes, where it used to count as lost.

**Tests.** `era_founded_under_mount_point`, for an upgrade and, with `CASE=lanes`, for a change of lanes with intact older logs under the mount points. Both fail on 0.3.0.

**Cost.** Three more small synced changes in a sequencer's restart for an era. After an earlier release's handover it also reads its old logs once more. Neither was timed.

**What remains.** 0.2.1 leaves no mark, so in its upgrade intact logs under a mount point pass for the volume's. That takes a majority that has once caught up without its volumes, and then the two faults.
A new cluster or lane has no earlier data, so it is founded on whatever is mounted at that time.

**One run of the script failed** at a load of 240 on 8 cores, with the rows whole. It had waited for a first commit, and then judged one more write, with a timeout of a second. Five more runs passed, and one of their logs shows leaders resigning for want of CPU, which is the likely cause. It now judges whether each of two writes commits within 30 s.
