# H7. A bulk load shut out checkout

**How it showed.** With no fault, 150 MB/s of large writes got half of the same token's payments refused, on another partition (`bulk_shuts_checkout.py`).

**Cause.** The log is trimmed behind every partition's checkpoint, and a quiet partition took one only every 10 s. Large and small requests then shared one quota of the log.

**Fix.** The log now asks for those checkpoints ([H13](h13-nobody-asked-for-checkpoints.md)). A load can still be faster than the replicas' disks, so requests above 4 KiB
stop at seven eighths of their token's quota, and wait in a queue of their own. For them, bytes that are still on their way to the log count too:
at first a queue that was let go after a trim took the log to one and a half quotas.

**Test.** `a_bulk_load_that_outruns_the_checkpoints_leaves_room_for_the_same_tokens_small_requests`, in `crates/sim/tests/retention.rs`.

**Cost.** A bulk load has an eighth less of the log. With the least budget that eighth is under 5 MB, which one of the very largest requests can take until the next checkpoint.
