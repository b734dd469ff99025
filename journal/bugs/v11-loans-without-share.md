# V11. One transaction's loans had no share of the budget

**How it showed.** By reading. Each partition lends without knowing what the others lend, so a host can receive 64 MiB for one transaction, or 1 MiB from each of 200 partitions.
The inbox let a single task pass its share by all of that. The smallest budget has only about 50 MiB outside its shares.

**Cause.** The task cannot run before all its loans are here, so it must be let through, and no other share gave way.

**Fix.** The cache of rows now gives up what a booking takes beyond the inbox's share (`executor/schedule/loads.rs`). It begins to evict when the room is booked, before the rows are fetched.
The cache's share is at least the most that one transaction can borrow in that cluster, and a budget that is too small for that is refused (`platform/cluster_file.rs`).

Dividing the limit on reads more tightly would have aborted legal transactions: at 200 partitions, one value of 256 KiB would be too large.

**Tests.** `the_cache_gives_way_to_loans_that_are_larger_than_the_inbox` in the simulator, with 32 partitions, and `a_budget_has_room_for_what_one_transaction_can_borrow_from_every_partition`.

**Cost.** The least budget is 1 MiB more for each partition beyond 64: 648 MiB for 200. Such a transaction evicts rows, which are then read from disk again.
