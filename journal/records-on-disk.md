# Records of dated ids, on disk

This changes where [dated ids](request-ids.md) keep their records.

## The problem

A replica kept each record in memory for ten minutes: 36 bytes for a trade, and 24 for its entry in the index. At 67,000 trades/s a partition that is 40 million records and 2.4 GB.
The default share is 1.34 GB, of which one token gets 0.8. So 400,000 trades/s on six partitions would have been refused after five and a half minutes.

## The options

| Option | Bytes of memory for a record | Verdict |
|---|---|---|
| Pack records more tightly | about 41 | The id and the fingerprint alone take 24, and one token may have 20 |
| Store them as receipts | 2, for the filter | Each is then an entry with a random key, which [costs 1.2 times the CPU](own-tables.md#at-full-size) |
| An index for each date, and a filter once it is old | 2 to 4 | A stored record does not say whether its id is dated. A write without an id, or a migrated record, cannot be found by date, so a second index would stay |
| **One index of all records, and only the newest pages in memory** | 15 | Chosen. The store's layout does not change, since every record was on disk already |

An entry has 32 bits of the id's hash and the number of a page of 16 KB. With the choice of its shard that is 40 bits, so at 40 million records one new id in 27,000 reads a page in vain.
A repeat looks through its page, since an offset would make entries half as large again.

- **Eviction never reads a page.** It forgets the page's number, and a shard drops such entries when it is next full. Removing them one by one had cost a cache miss for each record.
- **A page that some task still needs stays in the store whole,** though only the locked ids can be found in it. Before, their records were copied to a new chunk, which needs the page in memory.
- **What a load finds is remembered by page,** and pages never change. By id alone, a slow load that found nothing could hide a record that was made and shelved meanwhile.
- **A quota counts a record's bytes beyond the first 64,** whether they are in memory or not. So it still bounds the disk, and is the same on every replica.

## With an eighth of the budget

One partition with `--memory-mb 512` took 12,000 trades/s for 810 s, which is like 96,000/s with the default. The old records would have filled their share after four minutes.
`record_bytes` stayed at 106 to 107 MB of 168 from the tenth minute. Eviction began in the twelfth, and resident memory was 230 to 234 MB in the last one. The folder had reached 353 MB, and had not yet been merged.
None was refused for the quota. The machine was very busy, and 1.6% failed for overload.

## A wrong guess

We thought that a move could simply keep a record twice, if its slot came back and the first copy was on disk. No outcome would change, but a snapshot then lists the record twice, which the simulator's seed 4 caught.
A move now loads such a page, as it does a cold row.
