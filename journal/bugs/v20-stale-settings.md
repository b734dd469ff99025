# V20. A restore took its settings from a base up to a day old

Found by an independent test of backups, by a model. A cluster that had been made secure was restored with no TLS and no tokens. A retention of receipts that had been removed came back, and an order was paid twice.

## The cause

Only manifests held the settings.

## The fix

Each segment and progress holds the settings of its epochs, and a change of settings ends a segment. A restore takes those of partition 0 at its epoch. For a backup of 0.2.0 it takes the newest base's, and counts a cluster with tokens as secure.
Taking a new base at each change was rejected, since the epochs before that base would stay wrong.

## Where else

A restore host by host never looked at security. It refuses a secure cluster's backup unless there are certificates.

An independent test of the operator's tools found that a backup which was behind over two restarts gave the old settings to all epochs before the last. The uploader cannot know when in that stretch they changed,
so it records the safer of the two: secure, and the longer retention of receipts. A change that is made and undone within one such stretch leaves no trace, since the log holds no settings.

## Tests

`restore_takes_stale_settings.py`, in both cases, and `late_upload_takes_stale_settings.py`.

## Cost

A few bytes in each segment.

## Whose settings, and from when

An independent test of these fixes, by a model, found two more ways. `restore_takes_later_settings.py` shows both.

- After a kill, the epochs that a replica replayed got the new process's settings, since those counted from its checkpoint. They count from the first epoch that it knows to be ordered after its start, and the safer settings hold before that.
- With `CASE=sequencers`, a retention that was removed from the sequencers alone came back, and an order was paid twice. The uploader read the replica's file, which never counts. From format 18, while a backup runs,
  the epoch leader lists its retention in the configuration. Inferring it from the horizon was rejected: that moves in steps, and not at all while the cluster is younger than the retention.

It costs a variant of the configuration's encoding, and a new version whenever a leader has another retention than the last. Until `upgrade finalise`, the backup still records the setting of partition 0's replicas.
