# The replica's path for one transaction

**The one path was made quicker, and no second path was added. A trade costs the core thread about 8% less, and a claim about 28% less.
[Chains and implicit locks](chains.md) supersede the design for a bundle as one task below.**

## The problem

A trade took 8.6 µs of a replica's core thread, and a claim on the drop's host 12.7. A skeleton with the real procedure and hashes, but no sockets or locks,
took 2 µs. A trial had gained 41% with a separate quick path. It parsed a call by hand, worked directly on [packs](packs.md), had host functions of its own, ran on a
compiler, and sent anything unusual to the general path. So it wrote the meaning of a transaction twice, and the simulator never took it.

## How it was measured

A small program drove two real replicas, with the real `marketplace.wasm`, dated ids and an in-memory disk, as `executor/tests/loan.rs` does. Epochs had 600 transactions. Only
`Replica::receive` and `Replica::poll` were counted. Every build gave the same digest of all results.

- **Instructions** are from callgrind, with 20,000 players.
- **Times** are the thread's CPU time, with 100,000 players. The machine was very busy, and one build varied twofold between runs. So the builds
  ran at once *on the same core*, five times, and the tables give the median ratio. Identical builds then differed by up to 2%.
- No build had a recorded compiler profile. A profile inlines some of what was inlined here by hand, so expect less gain in a release. That is not measured.

## Where the instructions went

Of a local trade's 39,700: the cache and hashes 15,000, the interpreter 8,000, host functions and the workspace 8,000, `memcpy` 2,400, decoding 2,000, the scheduler 2,000, and encoding 1,000.

**The wrong guess was that the decoded `Txn`, the task and the locks were the cost.** A transaction whose keys are free already skipped the lock queues, and decoding was 5%. The profile is flat,
and in time it is ruled by cache misses. Running from the slice's bytes would have saved at most the 1,200 instructions that decoding still takes, at the price of a second form of `Txn` for
`evaluate`, the recorder and the locks. So each transaction is still decoded, but over an earlier one.

## Each change's gain

| Instructions; change in time | Local trade | Trade, 15% crossing | Claim, on the host | Claim, at the buyer's home |
|---|---|---|---|---|
| before | 39,700 | 45,300 | 47,600 | 23,800 |
| 1. short strings, host calls, decoding in place | 36,900; −5% | 42,900; −4% | 44,200; −13% | 23,800; −5% |
| 2. boxed tasks, loans encoded once | 36,000; −2% | 41,200; −3% | 39,800; −9% | 20,900; −10% |
| 3. the interpreter as one codegen unit, without the failed `format` below | 35,200; −2% | 40,300; −1% | 38,300; −2% | 20,900; 0% |
| [packs](packs.md) came here | 32,800 | 37,900 | 37,500 | 20,500 |
| 4. warming behind a hot key | 32,900; 0% | 38,200; 0% | 38,700; −8% | 21,000; −3% |
| hashing in batches came here | 29,600 | 35,200 | 38,800 | 20,700 |

The three parts of step 1 were not measured apart.

1. `Blob` is four words, and holds 31 bytes without allocating. `hipstr` held 23 and copied them with `memcpy`, and a claim's item key has about 29. The cost is 8 more bytes for each string, which makes a cached tag 72 bytes and not 64, and one
   `unsafe` cast. Host functions look up the module's memory only if they use it. A run that notes no accesses skips that code.
2. A task stays in one box, which then serves the next task with its vectors. The inbox gives the archive a loan's bytes as they came, and no longer encodes it again. Row sets and records are encoded by hand, to the same bytes.
3. It lets the compiler inline more of wasmi's path to a host function.
4. Tasks were warmed 32 at a time from the ready queue. But a drop's claims wait for one lock, so only one is ever ready, and none was warmed. Now the lock's queue is followed too.

## What failed

- Narrowing a `format` template eight characters at a time, in a register, took more instructions than a plain loop (1,790 against 1,720 a trade). Templates are too short.
- Buffers that a queued task was moved out of (step 1) helped only local transactions. Boxes replaced them.

## What is left

After these and the batched hashes, a local trade takes 29,600 instructions, of which the procedure takes 12,000. A claim takes 38,700 on its host, of which the procedure takes about 18,000.

- **Compiling procedures is the largest step.** wasmi spends about 250 instructions on getting into and out of each host function, with two atomic operations, since it clones an `Arc` for every call. A trade makes 17 such calls, and a claim 29.
- The cache checks a tag's checksum at each of a trade's eight reads and writes, and finds each row twice. Reading and writing all of a tag's keys in one call would save perhaps 2,000 instructions.
- Prefetching a tag's group and pack, in place of reading a byte of each line, gave only 2% here. The index lookups before it still wait for memory, and hashbrown does not show their addresses.
- The archive's and the sent log's open buffers grow from nothing, which costs about 500 instructions a transaction.

## A design for a bundle as one task

Hosting still adds about 12,000 instructions to a claim on the host, and lending costs the home about as much. Most of it is per loan, and not per row: two map entries, a task, a bill,
a place in the sent log, in the archive and among the returned loans. *Estimate:* this design saves 8,000 on each side, which is 20% on the host now, and 35% once procedures are compiled.

1. **Plan** (`sequencer/assemble/plan.rs`). Today each claim has a loan of its own, for the units that only it uses. In a bundle of at least 16 narrow transactions with the least allowance and no prefix or deposit, put those loans, from one home
   and of one tenant, in a *sheaf* of at most 256. A sheaf is one `Lend` with a list of *parts*. Each part is today's accesses and request, and a `LoanUse` names its part. Units with several users, such as a bot's wallet, keep their own loans, and so their renewals.
2. **Row set.** A sheaf is the parts' encoded row sets, end to end, and so is its return. The host decodes one part as its transaction runs, and appends that part's return to a buffer. A bundle runs in log order, so both are cursors. The sheaf has one inbox entry, one bill
   and one entry in the sent log.
3. **One locked wallet must not hold back a sheaf.** Whether a lock is free differs between replicas, and a row set must not. So the planner decides: a part is left out of the sheaf if its loan `is_contended`, or its transaction has a hint.
   A wallet that happens to be locked or cold then delays only its home's sheaf. That costs little, because the claims behind it wait for the hot key today as well. The home does lock all the parts' keys until the last has run, where today each returns alone.
4. **Home.** One task takes all the parts' locks at admission. It keeps the `Lend` encoded, and decodes it again to read and to write.
5. **Host.** One task holds the bundle's encoded transactions, and locks the union of their own keys once. An attempt runs transactions through `Performer::run`, so recording and billing stay where they are, until one has a `Need` or the turn's work is done. It then keeps its locks.
   The hash history counts the transactions that have run. Local transactions on a buyer's key wait for the whole bundle, so end a task at 256 transactions.
6. **Checkpoint.** This breaks the rule that a task changes the state in one step. Store the transactions that are left, and for each sheaf the cursor and the return so far, as `Holding` stores `finished_users` and the changed rows today.
7. **Stuck tasks** report their locks, so one dead home would throttle every buyer of the sheaves that wait. Today's claims do the same, since they queue behind the first that waits.

Steps 1 to 4 stand alone and give most of the gain, so build them first. The slice and the checkpoint's summary change format. Let the simulator shrink the two limits to 2 and 3.
