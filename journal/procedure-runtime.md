# The procedure runtime

## The problem

Every trade runs on three replicas, and a replica has about 8 µs for all that it does for one. The
procedure is users' code: it must give the same result on each replica whatever ran before it, and
must not be able to stall or crash one.

The design study that preceded the project chose WebAssembly on `wasmi`. Its figures, not repeated
here: Lua, Luau and QuickJS leaked state between calls, Starlark could abort the process, and
wasmtime took 81 s to compile a hostile 33 KB module. `wasmi` ran a trade in 8.2 µs in a new
instance and 4.2 µs in a restored one. That is half the budget, or all of it. And restoring has to
remember memory, growth, globals, tables and dropped segments.

## The options

One trade, with the filling and emptying of its workspace. Each figure is the best of 40 batches of
10 ms, on one core of a shared 32-core Xeon, and two runs are given. The alternatives were
throwaway patches to `crates/procedure/examples/cost.rs` and the sandbox.

| µs a trade | Strings in the guest, as ordinary AssemblyScript | Strings on the host, by handle |
|---|---|---|
| A new instance for each call | 15.4, 15.4 | 14.2, 13.9 |
| Copy back the 64 KiB of memory | 10.2, 10.2 | 3.17, 3.18 |
| Restore nothing | 8.5, 8.6 (leaks state) | **1.47, 1.47** |

The same reads and writes in Rust, with the keys ready-made, take 0.45 µs.

## The choice

Handles, and no restoring at all. With its strings on the host a trade never stores to memory, and
the call graph proves that when the module is compiled. Procedures that pass share one instance.
The others get a new instance for each call, and pay 13 µs. In the marketplace that is only `seed`.

Copying memory back would serve those others better, by 5 µs in the table. We left it out: it is a
third path, it grows with the memory, and each kind of state that it forgot would make replicas
differ. As it is, safety rests on one list of 22 instructions and one import, and a test tries every
one of them. Taking a store, a table copy or the indirect call off the list fails that test. Taking
`elem.drop` off does not, rightly: whatever can see a dropped segment gets a new instance itself.

| Procedure | µs | Fuel |
|---|---|---|
| `transfer` | 0.95 | 1,963 |
| `trade` | 1.45 | 3,629 |
| `claim` | 2.09 | 3,782 |
| `buy` | 2.34 | 4,541 |
| `seed`, 2,000 players with 4 items | 11,700 | 9.7M |
| `seed`, 100 players with 5 MB of filler | 6,000 | 15.7M |

`cargo run --release -p lockstep-procedure --example cost` prints these and the next.

## Fuel did not bound time

Timing hostile modules showed that the slow part was ours. The workspace checked a key against its
prefixes one by one, and kept new keys in a sorted vector. It now searches a sorted list of
prefixes, none inside another, and keeps new keys in a tree.

| ms until the call ends | Before | After |
|---|---|---|
| An endless loop of reads under 4,096 prefixes | 1,670 | 35 |
| 16,384 new rows in falling order | 393 | 10 |
| `seed`, 2,000 players | 108 | 12 |
| An empty endless loop | 59 | 62 |

(A row's price rose from 150 to 250 fuel in the same change, which explains a factor of 1.5 in the
first line.) Loops of calls, divisions and 16 MB fills end in 19 to 47 ms. Two more holes turned up
by reading: a scan passed absent keys for free, and a number could be padded with 256 KB of zeros.

Compiling is bounded by limits on a function's locals, operands and nesting. The worst of three
hostile 1 MB modules took 50 ms, and the marketplace takes 0.36 ms.

## Other things learned

- `wasmi` turns a failed allocation in `memory.grow` into -1, which the procedure can see. That
  would happen on one replica only. The resource limiter catches it and the node stops. A test with
  an allocator that fails covers starting, memory, the table and the stack.
- A profile suggested that decoding the UTF-16 templates was the largest part of a trade. A fast
  path for ASCII changed nothing (1.48 µs), and was removed.

## Still open

Fuel bounds one call and not a stream of them: a caller who can deploy an endless loop can hold a
partition for 60 ms with each request. Only admission, and limiting who may deploy, can help there.
