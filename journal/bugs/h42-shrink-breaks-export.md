# H42. A shrink ended a running export

**Found by** an independent test of the operator's commands, by a model.

**How it showed.** An export with a slow reader failed with "cannot read partition 1".

**Cause.** The resize waited for the backup and the feed before it removed a partition, but not for open snapshots.

**Fix.** Replicas report `open_snapshots`. A drained partition stays until none has any, and the command says that it waits.

**Where else.** A backup's base is read from such a snapshot too, and gets the same wait.

**Test.** `shrink_breaks_export.py`. Its first version read on only once the resize had ended, which a resize that waits never does. It reads on once the resize has ended or says that it waits.

**Cost.** A shrink lasts as long as the export. Replicas of 0.2.0 report nothing, and are not waited for.
