# H2. With a fee wallet, one paused partition froze all the others

**How it showed.** Every trade deposited a fee into one wallet. From 0.8 s into the pause of any partition, all trades of the other partitions were refused (`fee_freeze.py`).

**Cause.** The paused partition owed the wallet a sum, and its collection held the wallet's lock. Every later collection queued behind it as a task, kept its epoch unfinished, and so made its host keep the row set.
That grew with the outage, so deposits were throttled after 128 epochs. A transaction's deposits into several keys also waited as one task, so a stuck fee held up the seller's wallet too.

**Fix.** A depositor no longer waits in the key's queue at all. A *sum* does, one for each key, and the depositor finishes once it has handed over its amount (`executor/schedule/deposits.rs`).
Once the oldest unfinished epoch is 128 back, a depositor joins the last sum in the queue, unless a reader or a scan has come since. So a stuck wallet has about 128 sums, one more for each reader that was admitted before the wallet was reported, and a few for [landmarks](l7-deposit-cut-value.md).

- **Hashes.** A merged sum changes its key once, so the value after each of its epochs never exists. The hash history counts the sums that were carried past each epoch, and gives no hash for such an epoch.
  A hash that is linear in the amounts would keep them, but could not tell `+7` from `7`, or a missing key from `0`.
- **Watermarks.** Replicas merge at different moments. So an epoch in which only sums wait does not count as open, or a replica could find itself left behind for needing an epoch from which it needs nothing.
- **Restarts and transfers.** A checkpoint holds a sum as any other task. It holds no link from a depositor to its sum: a restored depositor looks for one again, and any in the same gap between readers will do.

What remains is a stuck tag under which ever new keys get deposits. Those cannot merge, nor can the collections of a host that runs but cannot be heard. Both are throttled once they take a quarter of the share for tasks.

**The wallet's own partition.** While that was down, every depositor was refused, though none needs anything from it (`fee_wallet_down.py`). Gateways now admit a request that only deposits there,
and let it skip that partition's gate. A request without an id keeps its record beside its first key that is no deposit.

At first that lasted only until the partition's slices were full, 2 minutes with 200 partitions, since every host left a collection for every epoch. Nobody could merge those afterwards:
the partition's replicas may have stopped at three different epochs, and a host does not know where the wallet has readers. So the merging is now decided *beforehand*, in the log.

- An epoch's record lists the *absent* partitions, of which no replica is heard. Every batch names the partitions of its local transactions. So all lanes can tell the same *quiet spells*: runs of epochs
  in which a partition is absent, and gets only deposits (`assemble/spells.rs`).
- In a spell, each host *pools* its collections of a key (`exchange/pools.rs`). The first returns the whole sum once the spell has ended, and the others return nothing.
- A dispatcher leaves those others out of the slices. One that has restarted does not know which came first, and keeps one more, which is harmless.

A reader that is ordered in spite of the outage ends the spell, and so sees exactly the earlier deposits. Calling a running partition absent only delays its sums, and a sixth of the simulator's seeds do that on purpose.

**Pools could deadlock.** The wallet's partition A was down, then also B, which held a pool for it. A came back first, and some readers of the wallet got in, on C. B's queue then filled with collections
that needed C to reach the end of B's spell, so B never reached the end of A's, and C's queue was full of those readers. All three stopped for good, with every node up. It took full queues, so the story has a small share for tasks.
All spells now end together, and those that go on begin anew (`two_partitions_whose_outages_overlapped_…`). That costs one more collection for each pool whenever an absent partition returns or gets work.

**New keys must be refused in the end.** When the partition returns, a reader of each key must see the deposits that were acknowledged. After deposits of 0 or 1 into each of *n* keys, the nodes that are up must therefore
tell 2^*n* histories apart, which takes *n* bits. So no bounded store takes new keys for ever. Disks would raise the bound, and not remove it.

**But they took the fees with them.** When the room was full, all deposits for the partition were refused, though one into a pooled key takes no memory. Now:

- Gateways learn from the log which keys have had a deposit during the outage, and from which partition (`gateway/outages.rs`). Those go on when the sequencers' room, or a host's, is used up.
  Dispatchers remember at least as many pools, where they used to forget all at 65,536.
- Under a stuck tag, the replica names the 256 keys with the most waiting sums, and those go on.

That first left a host's sent log with no bound. Known keys went on however full it was, and each return of *another* partition ends all spells, after which every known key makes a new pool.
A host now says when seven eighths of its room are taken, and known keys stop too (`known_keys_do_not_overfill_a_host_…`).

**Two cases in which nothing was pooled.**

- *Replicas that talk but do no work* were not absent, since they could be waiting for their own spell to end. A replica can wait for that only if it has admitted a slice of the spell, and its dispatcher knows whether it has.
  Otherwise a partition that has admitted nothing for a second is now absent (`Subscriber::is_hung`).
- *A busy partition that the epoch leader could not hear* was called absent in every epoch, and its work ended all spells in every epoch. The leader now waits until a partition has had no work for some time, which doubles whenever it proves too short.

The stories are `fees_go_on_once_new_keys_…` and `fees_go_on_however_long_…`. Each fails without its fix. While a partition is down, every sequencer reads the keys of each cross-partition transaction twice more,
and keeps up to a sixth of its share for the log in fingerprints. Health reports and status broadcasts have new fields.

**Still open.** A partition whose replicas work but store no checkpoint is not absent, so its collections pile up until all deposits are refused (`known_issue_h2_…`). It serves readers meanwhile, each of which would end a spell.
The end of any spell costs a collection for each pool, so a partition that comes and goes for hours has the same effect. Under a stuck tag, known keys beyond the 256 are refused with the new ones. The filter of stuck keys would
name them all, but it lets in new keys by mistake, and errs more with each.

**Tests.** `fees_go_on_in_bounded_memory_while_…` in `crates/sim/tests/deposits.rs`, for a paused and a dead partition. Each demands every fee through an outage in which the wallet's replicas restart and one loses its disk.
`fees_go_on_while_…` do the same without the wallet's partition, and without its lane. All fail on the old code. `fees_go_on_however_long_…` outlast the logs four times over, while sequencers and hosts restart. Seeds with small limits merge after 4 epochs, and every hash that a replica gives is compared with the serial run's.

**Cost.** One more task for each key that a queued transaction or a collection deposits into, unless it joins another's. The wallet's partition has no hash for most epochs of an outage, so its replicas compare again only after it.
Epoch records, batches, slices, status broadcasts and checkpoints each have a new field. While a partition is absent, every sequencer reads the keys of each cross-partition transaction once more.

With pools, 8 partitions, 512 MiB and 600 trades a second, the wallet's partition was paused for 600 s. No trade was refused, and the wallet held all 365,374 fees. That was not run with 200 partitions.

**Attacked afterwards.** With 4 partitions and 300 trades a second, the wallet's partition was paused for 600 s, and killed for 400 s. No trade was refused. The wallet could be read 1 s and 6 s after its return, held every fee, and `verify` passed.
In 3,250 seeds that were mostly deposits and outages, no answer or hash was wrong. In three, a backlog never drained under the steady load, and readers starved. Those pass on `7b5c920`, probably because it throttled deposits.
Each had an inbox of under 400 bytes or a sent log of 4 KB, far below the least budget. It was not seen on real processes: see [T1](t1-backlog-never-drained.md).

Pools were also tried on real processes through 18 outages of the wallet's partition or lane, during which hosts and sequencers were killed, paused or lost their disks. Each fee went into a number, a text and a number
that wraps. Every read of those with all the payers' wallets added up exactly.
