# Compiled procedures, and the local trade

**Busy modules now run as machine code, which nearly halves a procedure's time. That is far from halving a trade, because the core
mostly waits for memory.** This supersedes the choice of an interpreter alone in [the procedure runtime](procedure-runtime.md).

## The problem

The procedure was 40 to 45% of the instructions of a trade or a claim on [a replica's core](replica-path.md). Replicas must agree on every outcome, its message and its
fuel, whichever has finished compiling. And every call that fitted its fuel in 0.1 must still fit.

## The design

| Question | Choice | What lost, and why |
|---|---|---|
| Which compiler | Winch, from wasmtime 48, which has long-term support. It canonicalises NaNs as `wasmi` does | Cranelift ran a trade no quicker in a skeleton (1,340 against 1,370 ns), since the time is in host functions. It took 81 s on a hostile 33 KB module |
| Who counts fuel | The module, rewritten. It pays `wasmi`'s prices for each straight run. `wasmi` charged a whole function, loop or arm in advance, so no call costs more | Each engine's own fuel differs. Copying `wasmi`'s rule would need its constant folding too |
| How host functions pay | The host holds the balance. The module runs up a debt in a global, and pays through an import beyond 2,000 | Reading and setting a global at each host call is dearer than most host functions. Two separate balances would let a call do twice its allowance |
| The stack | 512 calls, counted in a global that also names the running function. The limit of 512 KiB is gone | That limit was in `wasmi`'s own frames. Modules whose frames could overflow 1.5 MiB stay interpreted |
| Bulk memory | Paid afterwards, at the old price | Paying first turns a trap for a huge length into `out_of_fuel` |
| When to compile | Once the interpreter has spent about what compiling may take | Compiling at the first call lets a caller who cycles through modules burn a core for nothing |
| New instances | Interpreted, unless the allowance is 16 times the instance's price | A native instance maps its memory, and took 55 µs against 28 on a busy machine |
| aarch64 | Interpreted | Winch supports it, but the engines could not be compared on such a machine. It is one line in `engine/native.rs` |

Also considered: keeping `wasmi` with its own fuel as the authority, and running machine code as a guess that is redone on any trap. That needs a workspace that can be rolled
back, lets a caller have everything run twice, and cannot name a trap's function.

## What the tests found

Every test of the sandbox runs each call on both engines. 20,000 random modules (42,299 commits, 51,045 traps) also agreed with the unmetered module on 0.1's
configuration, and no commit took more fuel. No numeric instruction differed at its edges.

- **"Single-pass" does not bound the compiler.** wasmtime 48 compiles a module's initialisation with Cranelift. 10,000 element expressions, in 29 KB, took 133 MB and 0.6 s, where the first
  estimate allowed 4 MB. The estimate now counts initialisers, and `tests/compiler_memory.rs` holds it against 23 modules. The marketplace takes 10 ms and 2 MB.
- `wasmi`'s message for an element segment that does not fit held the number of its store. No such module can be deployed, but the words are now ours.

## What it costs

One run of `examples/cost.rs`, on a busy machine. The old build had its recorded profile and a quieter core, which is worth about 1.5 times, so compare the last two columns.

| | Before | Interpreted | Compiled |
|---|---|---|---|
| `trade`, µs | 0.98 | 1.66 | 0.94 |
| `claim`, µs | 1.35 | 2.01 | 1.10 |
| `seed` of 5 MB, ms | 3.5 | 10.0 | 2.3 |
| All the fuel in an empty loop, ms | 18 | 50 | 8 |
| The same in a loop of 10,000 empty loops, ms | 15 | 80 | 52 |
| Loading the worst megabyte tried, ms | 32 | 250 | |

So **a module made to be slow can now hold a replica several times longer.** Counting in WebAssembly is dearer than `wasmi`'s own counter, and a megabyte of empty loops
becomes seven. Loading is still on the core's thread. Only an admin can deploy, and the reproductions of V6 stay clear.

## Then the cache

With the procedure compiled, a quarter of the core's time was a few loads and prefetches that missed. These were compared as replicas of one partition, with their core threads on one
CPU of a very busy machine: 200,000 players, 40,000 local trades a second, two runs, no recorded profile. Identical builds differ by a few percent, so only the sum is sure.

| Change | The core's time for a trade |
|---|---|
| An ordered hash table for the index of tags and records, in place of hashbrown: one miss, at a known address | −4%, −5% |
| *Failed:* fetching each link of a tag's chain a trade ahead (`e05d3a9f`) | +3%, +6% |
| Prefetching in tight bursts, and without reading a group first | not measured alone |
| Finding and checking a tag once for all its keys: 8 checksums of packs for 14, and 2 of tags for 10 | +1%, −3% |
| Hashing records sixteen at a time; short copies without `memcpy` | −1%, −1% |
| All that was kept, three runs | −10%, −7%, −8% |
| *Not kept:* huge pages, for mimalloc; for the C library too (one run) | −5%; −3%, with twice the kernel's share |

**The wrong guesses.** One was that a share of instructions is a share of time. The interpreter's code and data stay in the processor's cache, so it was only about 13% of the core's time.
The other was that a prefetch is free. On this virtual machine the profile stalls on the prefetch instructions themselves, probably for the page walk, so spreading them out lost the overlap.
Huge pages were left off because they [once ruined the p99](speed.md), and a busy machine cannot judge that.

A gate charged a light request at least 4 µs, which would have capped a partition or a hot key at 250,000 a second. The least is now 2 µs. So a procedure that suddenly uses its whole
allowance can make up to twice the backlog that it could before.

Compiling, measured in the same way, gave −6%, −5% and 0% for a trade, and −5%, −2% and 0% for a claim on one partition. With the cache's changes, the totals were −15%, −11% and −9%
for a trade, and −11%, −10% and −7% for a claim. Those runs offered 50,000 a second, and the busy machine refused up to 28% of that. An idle machine was not measured.

One run of 250,000 trades a second on eight cores (`ac2b0d86`, no recorded profile, an AVX2 host that was short of CPU) refused 35%. It took 41 CPU-seconds a million, and 8.3 µs of a core for each trade.

## What is left

The profile is flat. The procedure with its host functions and workspace is about a fifth, the cache with its checksums and write buffer about a third, and the kernel a tenth.
A tag is still three dependent misses: its index entry, its group and its pack. Putting small packs inside their groups, in memory with huge pages, would remove one of those and
the reallocation of growing packs (4%).
