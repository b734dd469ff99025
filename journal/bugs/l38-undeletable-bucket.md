# L38. A bucket that took no deletions gave a backup that could not be restored

**Found by** a study of faults in production, by a model, on a mock of S3.

**How it showed.** `backup --to` accepted the bucket, and status said "healthy". Each partition left one more object under `reached/` every second. With the 840,000 names of 200 partitions in 70 minutes,
a restore's listing passed the limit of 256 MiB on one call's answers. That counted as a passing error, so it began again without end. The S3 library deletes even one object by `POST ?delete`, so a server without that call leaked alike.

**Cause.** Nothing tried a deletion before the first pruning, the upload dropped their errors, and a listing was held whole.

**Fix.**

- `--to` deletes, creates, overwrites, reads, lists and deletes a probe, and checks that it is gone. It also waits while a replica reports a failed deletion, since their rights may differ from the command's.
- Deletions are plain `DELETE`s, which no round waits for. One that fails is a failure of the backup, which the uploader's siblings repeat.
- A listing comes page by page. An inventory keeps the number of the last promise, and 64 copies for each partition and gap. The pruning deletes as it lists.
- An answer that is too large is not asked for again. A listing whose token or names repeat is an error.

| Option | Verdict |
|---|---|
| Keep the copies that the last promise has not passed | it keeps all from before a gap, and all while no promise is stored |
| List only from the promised position on | the names hold decimal numbers without padding, so they do not sort by position, and can never change |
| A name of its own for the probe | the loser of two clusters that race for a target then wrote more than a label, which `late_label_takes_the_target.py` forbids. It has a proposal's name |
| Store no more copies while deletions fail | a late write could then take back what was claimed |

**Cost.** Seven more calls in `--to`, and one more listing in each inventory. A restore still needs one call for each thousand names that were left.

**Tests.** `undeletable_bucket.py`, and `an_inventory_holds_few_of_the_copies_…`. `delete_answer_kills_replicas.py` now refuses deletions only once the backup has started.
