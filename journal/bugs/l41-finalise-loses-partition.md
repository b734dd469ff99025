# L41. `upgrade finalise` lost a partition whose three disks were sound

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Each replica had one flipped bit that parity would mend. Or the power went in the handover, and the replicas started before their volumes were mounted.
All three then called their summaries "from before an upgrade", and looked for a donor for ever. The old program refused the folders.

**Cause.** The summary was converted once, as the folder got format 19, and that step was skipped for a store that was damaged or absent. The old program had skipped its settling too, so the summary still had its loans and sent log.

**Fix.** A replica [converts its store whenever it restores the checkpoint](../data-says-its-format.md), and a mending reads either format. An unsettled summary of the pause is accepted.
The folders that 0.3.0 has left in this state open again, since it changed nothing in their stores.

**Where else.** A node whose `data` was a link to nothing exited during the conversion of its folder, where it otherwise waits. It now waits, and then restarts.

**Tests.** `finalise_beside_mendable_damage` and `finalise_and_late_volumes`. Both fail on 0.3.0. With `CASE=stranded`, 0.3.0 first loses the partition, and this program brings it back.

**Cost.** One more read of the summary's label at each restore. An upgrade opens the store once less.
