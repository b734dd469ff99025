# Adds that commute

## The problem

If every trade pays a fee into one wallet, all trades of an epoch form one bundle. They run on one partition, every player's keys
are lent to it, and admission treats the wallet as a hot key. Yet no trade needs to know what the wallet holds.

## The choice

A third kind of access, the [deposit](../docs/api.md#deposits). It has a name of its own because `add` already returns the sum and aborts on overflow,
and must go on doing so.

- **The meaning is in the workspace** (`model/workspace.rs`, `model/deposit.rs`). A depositor never has the key's value, even where that is at hand. So
  its outcome and its allowance cannot depend on where it ran.
- **Each host sends one sum home for each key and epoch.** This *collection* is a loan that starts empty at the host. The inbox, the sent log,
  checkpoints and replay treat it as they do any return.
- **A depositor on the key's own partition does not wait for the key either** (`executor/schedule/deposits.rs`). It runs, and hands its amount to a *sum* in the key's queue.
- **If a cross-partition transaction of the epoch reads or writes the key, or scans its tag,** that epoch's deposits are bundled like writes.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| a sum past 64 bits | it grows to 128 bits, and wraps there | Saturating is not commutative, and loses money. Growing to any length would let a value grow without bound. |
| a value that is no number | it is kept whole, with the sum behind it | Cutting it [lost data](bugs/l7-deposit-cut-value.md). Counting it as 0 loses all of the value, and skipping the deposit loses the amount. A second key for the amount would need a lock that nobody declared. |
| the home's lock | exclusive, so sums are applied in log order | A shared mode for deposits would apply them as they come. But the hash of an epoch is a function of the value after exactly that epoch, and any reader ends the sharing anyway. No depositor waits for the lock, so the order costs nothing. |
| a stuck wallet | deposits go on, and [their sums merge](bugs/h2-fee-wallet-froze-trades.md) | Throttling them, at once or after 128 epochs, lets one stopped partition stop all that pay the fee. Leaving them unmerged leaves every epoch of the home unfinished, and so fills its queue and the other partitions' sent logs. |

## What did not work

These were found on paper, before they were built.

- **Lending a bundled deposit's key like a written one.** A large value would pass the depositor's allowance and be left out, though the serial run never
  looks at it. Leaving the row to a later reader's portion fails too, because a deposit can shrink a value. So the row was lent with the depositor's portion, and not counted. Now that a deposit shrinks a value by a few bytes at most, it is left to the reader after all.
- **Numbering a transaction's loans in the order in which it opens them.** Only the wallet's lane plans all the depositors, so the other lanes cannot know
  which of them opens a collection. A loan is now numbered by the place of its access.

## What is left

- The lane that feeds the wallet still plans every depositor, and each of them counts against the window of the wallet's partition.
- A partition that stops while it owes a sum stops the wallet's readers.

## Deposits into large values

At first a deposit kept the whole value, whose size reached no allowance. With 200 connections that each deposited into eight values of 256 KB,
replicas with a budget of 512 MiB grew to 923 and 1,386 MiB, and the partition stalled.

The cure that follows destroyed data, and [has been replaced](bugs/l7-deposit-cut-value.md).

A deposit then kept 128 bytes of a long value, much as FoundationDB's atomic add cuts one. Its result is small, so each costly deposit needs a large write before it.
A depositor that aborts leaves the value large. So a loan carries only 172 bytes of a deposit's row, or one byte more than the largest allowance among the row's readers,
and no deposit's row is prefetched on its own account. Such a loan is never renewed, or a later loan would inherit the cut row.

Cutting alone left the first deposits into cold values at 769 MiB. Each task loaded its rows one by one, so all tasks held theirs at once.
A task's rows now load as one group that reserves their room. The two loads of 200 connections then peaked at 157 and 173 MiB, and every bystander's request committed.

The rule gives up two things:

- **The tail of a long value.** A deposit into the wrong key destroys data, as a put would, and cannot report it.
- **Sums of any length.** There are finitely many short values, so a rule that gives the same bytes however amounts are grouped must wrap somewhere.
  It wraps at 128 bits. From a 64-bit number, that takes about 2^64 of the largest deposits.

## What the seeds found

The new kinds of request change what every seed draws. Of seeds 0 to 3,999, three **failed**, and none with a wrong answer or hash. They are not fixed.
Each one's scenario was played again with other random choices, with deposits and with transfers and updates in their place.

| Seed | Failure | Failed with deposits | Without |
|---|---|---|---|
| 1416 | idempotency records pass a share of 16 KiB by more than the allowed overshoot | 48 of 249 | 57 of 230 |
| 3144 | with a sent log of 2 KB, fresh requests do not commit within 30 s | 15 of 110 | 15 of 93 |
| 3131 | a follower's log passes its bound during repeated copy-forwards | 0 of 277 | 0 of 262 |

Two timed stories also proved sensitive. One more byte in each `LoanUse` gave `a_slowness_that_follows_the_leader_moves_the_lead_only_twice` a third handover.
Deposits in the background load split the two requests of `a_shared_loan_that_fits_in_no_frame_arrives_though_its_senders_die_in_turn` between epochs.
That byte is gone and the stories keep their old load, so both pass unchanged. The third handover has not been explained.
