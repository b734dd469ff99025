# V39. With sectors over 4 KiB, an empty replica stopped both siblings

**Found by** a study of public reports, by a model.

**How it showed.** Each donor got `EINVAL` from a direct read, and exited with "the disk failed". The scrub also took sound parity for damaged.

**Cause.** Direct reads are aligned to 4 KiB, and fell back to the cache only if the open failed. The log's writes had a fallback of their own.

**Fix.** Both use `files::cached_if_need_be`. The third user of direct reads, a batch of cold rows, already leaves whatever fails to an ordinary read.

**Test.** `large_sectors`, on a loop device with sectors of 16 KiB. It fails on 0.3.0.

**Cost.** On such a disk, scrubs and state transfers go through the page cache.
