# H83. A state transfer copied all new records in one stream

**Found by** the simulator's seed 249, once [a try at R31](r31-fast-clock-drops-receipts.md) had shifted its draws. It was not shown on real processes.

**How it showed.** 30 s after the last fault, a replica was still fetching its sibling's state, and had used one stream for the last 21 s.

**Cause.** Four streams share the idempotency records, divided by their expiry in the first checkpoint. Newer records all fall to the last stream. The donor had lost track of its changes, so the round compared every record, and by then nearly all were newer.

**Tried, and not kept.** A round that starts from nothing divided the records by its own checkpoint. The transfer then ended, but the replica was still replaying, 1,947 epochs behind, when the 30 s were over.

**Left to try.** By reading, the last round was optional: the one before was whole and could still be replayed. If the donor has lost track by then, the recipient could finish with what it has.

**Test.** None: it has been seen only with that try's draws.

It is listed as a cause of [H70](../../docs/known-issues.md#h70), a fetch that is slower than the load. H70's expected failure shows that symptom. No test isolates this cause.
