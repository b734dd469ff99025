# Chains and implicit locks

**A claim costs its host about 22% fewer instructions and its home 24% fewer, and a crossing trade 22% fewer. Each claim still has a loan of its own.
The aim of 2 µs on the host, apart from the procedure, is not shown to be met.**

[Streaks](streaks.md) supersede this entry's rejection of a bundle that stays encoded, and its account of the host's limit.

## Where a drop waits

Twelve partitions and four lanes on an idle 32-core AMD EPYC with one disk, at `dee9371f`. These are single runs of 12 to 20 s, with 2.4M players.

| Load | Data in | p99 of trades; claims, ms | A log's sync, ms | Hot core |
|---|---|---|---|---|
| 24,000 trades/s | disk | 12 | 1.4 | |
| and 30,000 claims/s with bots | disk | 14; 16 | 1.4 | 32% |
| and 60,000 claims/s with bots | disk | 60; 93 | 5.5 | 70% |
| the same | memory | 13; 17 | 0 | 64% |
| the same without bots | memory | 10; 13 | 0 | 57% |
| only 100,000 claims/s | memory | 18 for claims | 0 | 78% |

In the slow run, the slowest 1% spent 39 ms in the two logs' commits, 30 in admission and 16 in lock queues. **So the tail points at the shared disk, and not at the host.**
But that run came right after a build, and lost 15% of its CPU time to other virtual machines, so it does not prove that. The host's core does set the ceiling, at about 130,000 claims/s.

With bots, replicas asked again for 10,000 row sets in memory and 106,000 on disk, and for none without bots or at 30,000/s. Those counts include the warm-up. The cause was not found.

## One loan for each partition and epoch was not built

[The earlier design](replica-path.md) joined a home's loans for one bundle into a *sheaf*. It was rejected by arithmetic, and not by a trial.

- A sheaf leaves only when all its wallets are free, and returns only after its last claim. At 200,000 claims/s an epoch has 1,000 buyers, and about 2,000 wallets are still lent.
  Among 2.4M players that is 0.8 chance meetings an epoch, which no planner sees. Each would idle the host for a whole trip. A single loan is [renewed](hot-keys.md) instead. Sheaves would need renewals of their own.
- Most of a loan's cost was not in its having a name. It was in lock queues, allocation, copying, derived decoders, and hashing each queued task's rows alone. *Estimate:* sheaves would now save about 1,500 instructions on each side.

A bundle that the planner marks, and that stays encoded, would save perhaps 1,000 more on the host. But it takes the locks of all its members at once, so a claim could wait for a later claim's wallet, for as long as a partition is down.

## What was built, and each step's gain

A scratch program drove twelve real replicas and the real planner on one thread. A few lines of Rust stood in for the procedure, and take 1,700 of the host's instructions. Every build ended with the same hashes.
Instructions are from callgrind. Times are the median ratio to the first build in three runs, with all builds at once on one core of a very busy machine. No build had a compiler profile.

| Instructions; change in time | Claim, host | Claim, home | With bots, host | With bots, home | Crossing trade, 11 of 12 partitions |
|---|---|---|---|---|---|
| before | 24,100 | 20,900 | 24,900 | 23,200 | 48,400 |
| 1. chains, implicit locks, hashing together | 20,300; −10% | 17,900; −14% | 22,100; −6% | 20,800; −10% | 42,000; −15% |
| 2. loans decoded in place | 18,300; −17% | 16,000; −20% | 18,900; −16% | 18,900; −14% | 37,700; −22% |
| 3. prefetched spares, longer turns | 18,900; −26% | 15,900; −32% | 19,600; −24% | 18,700; −24% | 37,700; −28% |

The parts of each step were not measured apart. **The last row also has the cache's new prefetching and batched record hashes,** which came in between, so step 3's own gain is not known.
Run alone, the last build took 2.2 to 2.6 µs a claim on the host, and the first 3.5, with the stand-in procedure and no sockets.

1. A claim that locks only the drop follows the task before it, and takes over its lock (`schedule/chains.rs`). A task that nobody competes with only marks its tags (`implicit.rs`). Each replica decides both for itself,
   and every task waits for exactly the tasks that it waited for before. So neither slices nor checkpoints know of them. Queued tasks of one epoch now have their rows hashed in one batch.
2. Row sets and loans are decoded by hand, over earlier ones. A return is encoded once, if it is all that a renewal needs too. The planner drops the lock on a shared loan whose users all write one key of the host's, so bots' claims chain as well.
3. Four light claims of a chain count as one task of a turn, which sends fewer messages. The scratch program does not see that gain.

## What failed

- A hand-written decoder for the planner, and one slot hash for each tag, took planning from 4,660 to 4,390 instructions a claim and saved no time. It is the commit "Plan with fewer hashes and a quicker decoder".
  Planning takes about 0.6 µs a claim, and is unchanged.
- The wrong guess was that the scheduler and the loans had a few large costs. Apart from the procedure, no function now has more than 5% of the host's instructions.

## What is left

- The hot row is read, written and hashed twice for each claim, which is about 2,000 instructions. A chain could do that once a turn.
- One claim in twelve has its buyer on the host. It is a local transaction, and joins the lock queues.
- Sequencers' cores were 30 to 50% busy at 100,000 claims/s, so they may be the next limit.
