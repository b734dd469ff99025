# T1. The remnants of dropped loans can pass the inbox's share

**Found by** the simulator, in seed 72000097, shortly before `fa0bd6f3`. A replica held 111 KB of row sets, with a share of 2 KB. No answer was wrong.

**Cause.** To make room, the inbox drops a shared loan between its users, and keeps the rows that they have changed: its *remnant*. Remnants belong to neither pool, so nothing limits how many there are.
In that seed two loans of 36 KB were offered again and again, and two remnants with one booking would add up to what it held. That is inferred from its messages.

**Fix.** [The cache gives way](t1-last-kinds.md) to remnants. To refuse a booking while remnants fill the room could deadlock, since a loan's next user may wait for the task that is refused.

**Test.** `the_remnants_of_dropped_loans_are_charged_to_the_cache`, in `crates/executor/src/exchange/inbox/room.rs`.
