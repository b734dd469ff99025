# H93. S3's passing errors ended a restore, or a backup's start

**Found by** a study of faults in production, by a model, on a mock of S3.

**How it showed.** One 400 `RequestTimeout` ended a restore. One 409 `ConditionalRequestConflict` counted as "the label exists". With 429 for a second write to a name within a second, 5 of 12 starts failed.

**Cause.** There were two mechanisms, and both went by the status alone. The library repeated a call five times, perhaps within 0.9 s. A wrapper waited longer, but only for the reads of a restore or a check.

**Fix.** The library repeats nothing, and the wrapper is gone. Every call of a bucket goes through `node/src/backup/patience.rs`, which knows S3's codes. A caller chooses only how long: 3 s if it goes on by itself
and reports the failure, as the uploaders do, and ten minutes otherwise. After a conflict, a conditional write looks whether the object is there. `--to` gives the replicas two minutes for passing errors, where it gave 10 s.

`ExpiredToken` stays a refusal, since fixed credentials never recover from it, and a role's are renewed before they expire.

**Cost.** A download that is cut begins again, where the library went on from the cut during the call's first 10 s.

**Test.** `s3_passing_errors.py` fails every third call of all commands and replicas, in nine ways.
