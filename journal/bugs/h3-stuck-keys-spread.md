# H3. Stuck keys spread until every partition had stopped

**How it showed.** While one partition was down, healthy ones stopped too: after one transaction on 500 players (`stuck_spread.py`), under look-ups of an *unknown* id (`lookups_fill_tasks.py`),
and under reads behind a deposit that had aborted (`aborted_deposit_hides_queue.py`).

**Cause.** A request is kept out of the log only if a replica has reported what it would wait for. The report was made from the keys that stuck tasks *declared* as written, and named 256 tags at most.
So it missed the further tags, the locks on ids, and a task that kept a lock but no longer listed its key. Whatever it missed was admitted, queued, and held its other keys.

**Fix.** The report is now made from the locks that stuck tasks have claimed, of every kind (`executor/schedule/stuck.rs`). That also showed a fourth case: a change to a price list queued behind a stuck *reader*,
and so stopped all later readers. Read locks are now reported too, and keep out only writers.

The first 256 of each kind are listed, and the rest go into a Bloom filter (`model/fingerprints.rs`). That can refuse too much, but never too little. While epochs still complete, only the longest queues are reported, as before.

At first a stuck key stood for its whole tag, and one filter refused one innocent tag in 20,000 for the whole outage. The report now holds the claims themselves, on keys, tags and ids, and the gateway applies the lock table's rules
to them (`StuckLocks::stops`). A request is kept out only if its tag is in one filter and a conflicting claim in another, so their errors multiply. That also keeps out the writer of a prefix under which a stuck task reads a key.

**Tests.** The stories of `crates/sim/tests/spread.rs`.

**Cost.** Three bytes for each further stuck claim and tag, up to 128 KiB, in every acknowledgement of a replica and every status broadcast of its lane. A gateway decodes the keys of each request that names a stuck tag.

**Very many locks.** The locks of stuck transactions stay in memory. With the least budget, nine transactions on 4,000 keys that were admitted before a death was noticed stopped a healthy partition for the whole outage.
What can get stuck is now bounded at admission. A transaction across partitions on more than about 20 keys passes a gate for locks at each of its partitions, which lets through an eighth of the share for tasks in the 200 ms
that a death can go unnoticed. Once stuck locks take a quarter of the share, such transactions are kept out. In the story, that alone leaves 1.9 MB stuck and not 17. The cost is a limit on those transactions: about a million keys a second
for each partition that they name, and 60,000 with the least budget.

That limit refused an honest load on a healthy cluster: with the least budget, 100 requests a second on 1,000 keys each, which is less than the `swaps` mix. A request that has run holds no locks, so the gateways now share
another eighth as windows for wide requests in flight, and pace only those that do not fit (`wide_transactions_that_are_answered_promptly_…`). A death can thus leave a quarter of the share stuck. Over slow links a window is soon full, and the limit still applies.

**A large backlog.** A partition with one replica cannot move its watermark, and its slices could grow to three times what can be copied forward, which then filled the logs. It is now throttled before that.

**Narrow and local requests** were not paced by their locks, and a sequencer paced by its own budget, which may be sixteen times a replica's. A flood of them stopped a healthy partition too. Nor did a death's first moment bound anything:
a request that met a stuck key in the 0.1 s before that was reported got stuck itself, and so on, for as long as the load lasted. Keeping out wide transactions had stood in for both. Now (`gateway/lock_room.rs`):

- Every request takes a place in its partitions' windows, or else passes their gates for locks. Each is a quarter of what stuck tasks have left of the *replicas'* share. So one death takes at most half, and the next half of the rest.
- A replica says when stuck locks have grown by an eighth of that. Partitions with stuck locks are then sent nothing until no further task gets stuck, about 0.2 s. All stuck keys are known by then, and the chain is broken.
- Wide transactions are no longer kept out, unless one alone needs half of what is left.

The stories are `a_flood_of_narrow_…`, `stuck_locks_stop_spreading_…` and `a_wide_transaction_on_other_keys_…`. The cost is that pause, and a limit for all requests: with the least budget, about 13,000 trades a second
for each partition, beyond what the windows take.

The pause grows with the round trip, and the time for which a request may be throttled did not. With timers for round trips of 20 ms or more, the pause got trades refused that needed no stuck key.
They now wait it out (`other_trades_wait_out_a_spread_…`).

**A death in a bulk load.** A backlog of over a fifth of the log's share was copied forward only after a minute, since its two copies would have used up the tenants' quotas. Copies now take the log's spare room first
(`sequencer/src/copies.rs`), and a dead partition's backlog is copied as soon as the log needs it, whatever its size. While a large one is copied, what was written before no longer counts against any token,
or the loader's token would be refused until the end. The stories are `a_partition_that_dies_in_…` and `a_lane_that_dies_in_…`. Such an outage can now cost 25 MB a second of writes to the lane's disks.

At first, requests could still take the room for the next copy, and the lane then refused all writes for the rest of the outage. A backlog of a third of the share and a few busy tokens were enough.
Copies counted only once they were written. And a trim makes the next copy due, which was reckoned 0.1 s later, when the throttled requests had taken what it freed.
Now the room is reserved beforehand and at each trim, and the lane's leader takes no batch that would use it (`a_flood_of_writes_leaves_room_…`).

**Ten minutes, with real processes.** `ten_minute_outage.py` ran on `082b1e37` at 512 MiB and with the default budget, under 0.7 and 11 MB a second, on a very busy machine. With two replicas dead, which returned on an old and an empty disk,
and with a whole partition dead beside fees and a drop, no other request was refused, and all hashes were equal. The largest node took 131 MiB of 512, and 733 MiB with the default budget.

With these fixes (`da7f11a0`), three of the four forms passed at once. The dead partition with the default budget failed twice, on four cores that other loads took for seconds at a time: once on its bulk writes, and once
with `no_leader` for 10% of its last minute. Starvation is the likely cause, and was not proved. A third run passed, beside one of `082b1e37`, and both refused up to 0.4% in their worst minute. An idle machine was not tried.

**Still open.**

- The filters have a greatest size, since they travel with every acknowledgement, and err more beyond 10,000 stuck keys (`known_issue_h3_…`). Larger ones would have to be sent as changes, which was not built.
- A backlog is copied whole, so requests get only the rest of the log while that lasts. One partition can leave three fifths of the share. Several can leave more, and above two thirds no request fits (`known_issue_h3_writes_…`).
  A copy-forward in pieces would need no spare room. It would change what lets the logs be trimmed, where a mistake loses data, and was not built.
