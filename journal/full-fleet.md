# The fleet at its real size

## The questions

A partition of 10 GB takes up to 60 GB on its three replicas, which is more than our machine's disk. So [its trials](own-tables.md#at-full-size) kept two replicas in memory, and shared one disk and one page cache.
These need separate machines:

1. **Does one partition hold** on three machines of one core, 4 GiB and 20 GB of disk? How busy are they, and how long do catching up, export, backup, restore and a split take? That needs three such machines for each trial.
2. **Does a backup of 200 partitions** keep up at Kestrel's peak, and survive a power cut of all? That needs [the thirty machines](thirty-machines.md).
3. **Does the whole fleet hold** 2 TB at 400,000 trades/s with the drop, and through failures? Nothing smaller has 600 disks whose slowest read counts, or a drop's host on one core with buyers on 199 other partitions.
