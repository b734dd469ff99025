# H16. While a partition was down, honest callers on the others were refused

**How it showed.** A load that used half of its share for idempotency records was refused once another partition had been down for a while, although it named only healthy partitions.

**Cause.** The first fix of [R1](r1-outage-outlasts-id.md) held every record that was made before an outage, or before the newest stuck transaction. A lifetime's worth of new records then joined them.
A replica also kept every record that had counted at the time of its oldest unfinished task, whatever that task's id. And a gateway reserved at least 8 KiB for the record of each request in flight. With a small share, a few stuck updates used up that room.

**Fix.** A mark holds only the records that the outage concerns (`model/src/ageing.rs`).

- A record lists its *partners*, the other partitions that its request needs. It does not age while one of them is down. Such requests are refused meanwhile, so the held records take the place
  of those that would have been made, and the total stays as it was. A partition on which a request only deposits is no partner, since those requests go on. Their repeats are recalled instead.
- Replicas report the buckets of the ids that stuck tasks have locked, and the mark holds just those. A bucket is a 2,000th of a lifetime.

A replica keeps an expired record only if an unfinished task has its id. When a bucket expires and some of its records must stay, the replica writes it anew with only those. An update reserves only the 512 bytes that its outcome can take.

**Tests.** `a_load_that_fits_its_quota_still_fits_while_another_partition_is_down` in `crates/sim/tests/ids.rs`, and the unit tests of `ageing.rs` and `records.rs`.
Two stories of `record_quota.rs` need a replica that hangs and keeps expired records. It now hangs in repeats, since no other task makes it keep any.

**Cost.** A record grows by a byte, and by one or two for each partner. Held records are stored a second time. A record that the outage does not concern now expires in its usual time, so a caller must
ask within `request_ttl_s`, as when nothing is down. A report has at most 64 ranges of buckets. If repeats of more old requests than that get stuck, the nearest ranges are joined, and hold what lies between.
