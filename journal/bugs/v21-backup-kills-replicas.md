# V21. A line break in an S3 variable, or an odd answer from the target, killed every replica

**Found by** two independent tests of backups, by models.

**How it showed.** The replicas died as the backup began, and again at each start. With a server that refused a deletion without naming the key, those of partition 0 died in turn.

**Cause.** object_store unwraps a header's value, and a key in the answer to a deletion. A panic on any thread ended the node.

**Fix.** The upload's threads are expendable. A panic in a call to the target fails that call. A panic in the upload itself shows in status, and the upload begins again after 15 s.
Fixed credentials and the region are checked first, so that the error names the variable. That check alone would not do, since a role's credentials arrive later.

**Elsewhere.** A failed allocation is no panic, and cannot be caught. The library allocates whatever `Content-Length` announces, also for an error, and gathers bodies and listings without a bound.
The HTTP client hides the announced length, and fails a call that has received 256 MiB. A folder's files have the same bound. The other variables that a node reads, for logging, are parsed leniently.

**Cost.** None that shows.

**Tests.** `s3_credential_kills_replicas.py`, `delete_answer_kills_replicas.py`, and crates/cli/tests/program/bad_targets.rs.
