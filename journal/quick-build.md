# A quicker build

**Problem.** RocksDB was most of the first build, for one file of `migrate`. The committed compiler profile was stale, and spoilt comparisons between commits. And 43 test programs each linked the simulator.

| For RocksDB | Verdict |
|---|---|
| A cargo feature | Each choice of features compiles the workspace again, and the tests would run another program than `make build` gives. Argued only |
| All of `migrate` as a program of its own | It needs most of the workspace, and the upgrade needs its frozen readers inside `lockstep`. Argued only |
| Our own reader of RocksDB's tables, manifest and log | Hundreds of lines that guard old data, where a library exists. Argued only |
| **A small program outside the workspace, which answers ranges over a pipe** | Built. The readers see a trait with one method, which the fuzz target implements over a map |

The pipe's cost on a large store was not measured.

| First `make build`, on an idle AMD EPYC of 32 cores, one run each, without a profile | CPU-minutes | Seconds |
|---|---|---|
| `fcd08019` | 87 | 234 |
| `fa03ed66` | 36 | 170 |

That is 0.42 of the CPU. The documents had said 45 CPU-minutes for `fcd08019`, which no machine here matched.

`make test` still compiles RocksDB, since it migrates the golden folders, and now the previous release too.

**The profile** is recorded by `make fast`, which `make dist` runs. It uses cargo's wrapper for workspace members, so no file in `.cargo` changes other builds.
