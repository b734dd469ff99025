# A quicker suite

## The problem

`make test` took 22 minutes on 32 cores. Its parts ran one after another, cargo ran its 50 test programs one after another, and up to ten minutes went to showing that open bugs were open.
No script of a fixed bug ran, and nothing compiled the promise check.

## What was tried

| Change | Result |
|---|---|
| Run the Rust test programs side by side (`tools/rust-tests`) | Kept. `cargo-nextest` does the same, but would have to be compiled on each fresh machine |
| Run the parts side by side, with `make --jobs` | Kept, but for the bugs' scripts: see below |
| Compile once | `cargo build` and `cargo test` each compiled all 15 crates, since the tests' libraries turn on features of shared crates. They also replaced each other's `target/release/lockstep`. All parts now use `cargo build --all-targets` |
| Give the program those features instead | Failed. Three crates were made equal, and `memchr` still differed. Any new library could undo it |
| Choose the quick scripts by running them | Of 127 scripts of fixed bugs, each on one core of a machine at a load of 200, 57 were clear within 60 s. The suite runs those whose verdict needs no speed. The others judge shares of failed trades, or fill memory and logs for minutes |

## What failed

- **Everything at once.** Some 80 clusters started in one second, each zero-filling its log segments. The disk stalled for over 10 s, and the first 18 process tests and 16 scripts timed out.
  The scripts now run after the other parts, on two cores each, and the build is flushed first.
- **`nice 15` for the simulator.** Nodes decode large requests and compact on threads of low priority, which then starved: a pipeline gave up after its 5 s wait for room. The simulator and clippy now run in the idle class.
- **The console's drop failed twice under load, and passed alone.** The likely cause, not seen directly: the demo sent 20,000 writes at once to set up, and gave up if one was refused. It now retries.

## What is left

Compiling the tests takes 25 CPU-minutes, much of it for the simulator's 30 programs, which could be one. The longest chains are the clients' tests, which run in turn, and one story of slow machines.
