# L7. A deposit destroyed most of a long value

**How it showed.** A deposit into a value of 120,000 bytes committed, and left 132 bytes (`deposit_cuts_value.py`).

**Cause.** `0eb0ec9` cut values on purpose. A depositor never sees the value, so no allowance covers its size, and deposits into large values had taken replicas past their budget.

**Fix.** A deposit keeps the whole value, and changes only its last 43 bytes. The two places in which the size of the value cost memory are bounded in other ways:

- **Loans.** No row is lent for a deposit any more. If a reader in the same loan can see the row, that reader's allowance pays for it. If none can, the host returns a sum, as it does for a collection.
- **The home.** Rewriting a long value takes a *ration* of each checkpoint's bytes (`executor/schedule/ration.rs`). A sum claims its part before it loads the row. Without a part it waits,
  and [merges](h2-fee-wallet-froze-trades.md) with later ones. Depositors never wait for a sum, so only the readers of such keys are slowed.

Storing the sum apart from the value would save the rewriting. But the hash, the cache, scans and state transfer would all have to know of rows in two parts, for the sake of a deposit into the wrong key.

**Tests.** `deposits_into_long_values_keep_them_…` and `payers_that_abort_leave_a_long_value_whole_…` in `crates/sim/tests/deposits.rs` fail on the old code. Without the ration, the first takes the cache past its share.
Unit tests in `model/deposit.rs` hold the rule itself.

**Cost.** A value can pass the limit for a put by 43 bytes. A flood of deposits into long values keeps their partition checkpointing, and is not charged to its token.
While sums wait for the ration, they merge across epochs, and most of those epochs have no hash.

**What the fix broke.** At first *none* of them had one. So 300 small requests a second into 200 long values stopped the siblings' audit, `/v1/hash` and `lockstep verify` for as long as they came (`deposits_hide_hashes.py`).
Now no sum is carried past a *landmark*, a multiple of the power of two next above the replica's lag. A fixed spacing would let sums pile up in an outage. This one adds a sum or two to a key each time that the lag doubles.
The audit and `/v1/hash` give the newest epoch that has a hash, and `verify` moves to that epoch once it is past its first read. `siblings_go_on_comparing_hashes_…` fails without the landmarks.
Under that flood a replica's newest hash is about 5 s old, where half that was its lag before, and `verify` takes 10 s or more.
