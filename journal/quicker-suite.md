# Fitting the suite into CI

## The problem

On 8 cores `make test` took 63 minutes in a fresh clone, and CI allows 90. With everything built it took 35: 9 for the clients and the linters, 17 for the Rust tests, and 9 for the bugs' scripts,
one after another. Fifty more scripts were on their way. The aim was 25 minutes in a built checkout and 50 on a fresh machine, with nothing dropped or eased.

All figures below come from single parts, on 8 shared cores at a load of 40 to 180. So the CPU times say more than the wall times.

## Where the time goes

| Part | Cost | So |
|---|---|---|
| The stories | 3,400 CPU-seconds ([an earlier count](random-streams.md)), and no real time | they can take what the rest leaves |
| The quick scripts | 14 drawn at random took 113 s, and 32 CPU-seconds: 0.3 of a core each | four at once leave most of the machine idle |
| RocksDB | 36.5 CPU-minutes | it changes about never |
| The program and the examples | 38.7 CPU-minutes | each clone must compile them |

## What was tried

| Change | Result |
|---|---|
| Keep RocksDB and the earlier releases outside the checkout (`tools/cache`) | Kept. In a second clone, `make previous-program rocksdb-reader` takes 2 s |
| Keep only the reader's finished program | Argued only. Clippy needs the compiled library, and an edit to the reader would compile RocksDB again. So cargo's whole folder is kept, 257 MB, under a hash of the manifest, the lock file and the compilers |
| Build only `lockstep` and `conform` of an earlier release | Kept. Its simulator and other examples were compiled for nothing. Not timed |
| Install the tools and compile RocksDB beside the workspace | Kept. Not timed by itself |
| Run the cores' tests, the stories and clippy in the idle class, beside everything | Kept, as `test-protocol` and `lint`. Clippy has a folder of its own, since it would hold cargo's lock for as long as it is starved |
| Run two of the parts that start clusters at once | Kept. That is about nine clusters, where there were five or six. [Eighty at once](suite.md) stalled the disk |
| Give each script one core, or put its folders in memory | Argued only. Either changes what the scripts test. They keep two cores and the disk |
| Play a long story's cases side by side (`play_each`) | Kept for the stories below. One seed of the longest printed the same figures before and after |
| Time every story, to start the longest first | Given up: over a third of the first fifty took over 3 s, so telling the longest apart costs most of the CPU-hour. About 35 with loops or long spans were timed instead. A long story may have been missed |

| Story | CPU-seconds, on one thread |
|---|---|
| a slow member of each lane, however it stutters | 19 seeds of 12.7 |
| leadership stays put, however it stutters | 19 seeds of 9.1 |
| a slow leader whose siblings have had hiccups; a move's target with a full cache | over 50 each |
| a token's large writes | 50 |
| the 120 seeds for rare paths | not timed. They ran as six chains of twenty |
| the rest that were timed, which stay as they are | under 50 each |

## Wrong guesses

- **That clippy compiles RocksDB again.** It shares the build script's output, and took 3.5 s.
- **That one story takes ten minutes.** The longest that was found takes four. It starts late, since tests start in the order of their names.

## The idle class and sessions

Linux shares a core between sessions first, and only then looks at a task's class. On one core, two idle loops took 0.02 of 4 s from a loop in their own session, and 0.8 from one in another.
Each bug's script has a session of its own, so it can lose about that much to the stories. That is kept: in one session with the other parts, a script would instead share its two cores with each of their threads.
Sixteen scripts were all clear on a single core beside the stories. The fourteen above then took 157 s, though the machine's other load had changed too.

## What parts had to stop sharing

| They shared | Now |
|---|---|
| `target/go/conform`, which the clients' tests built with the race detector, and the scripts without | two names |
| `node_modules` of the marketplace, which `npm ci` empties | installed once for each lock file |
| ports 14000 to 19999, of the checker and the benchmark's tests | the scripts stay below 14000 |
| the builds, which each part asked for again | `make --assume-old` |

## The first whole run

It ran beside compilers and other clusters, at loads of 100 to 300, and was stopped after 55 minutes. The scripts took 12 minutes. The clients' tests had done two thirds after 31, with six failures of timeouts, and the program's tests took over 30.

**Six threads were spinning.** The mock S3 server of `bad_targets.rs` accepted on a listener that does not block, and outlived its test. From then on it took whatever cores it could get: 22 CPU-minutes in that run. It had done so in every earlier run too. The listener now blocks.
The clients' and the program's tests also no longer run side by side.

## The second whole run

With everything built, and nothing beside it until its last minutes, on 8 cores:

| Part | From | Took |
|---|---|---|
| lint | 0:34 | 10:13 |
| the scripts, 212 of them | 0:36 | 11:26 |
| the clients | 0:36 | 10:53 |
| the checker | 11:29 | 8:12 |
| the other Rust tests | 12:43 | 9:05 |
| the cores and the stories, at idle priority | 0:01 | about 31 |

So the aim of 25 minutes is missed. The stories take about 100 CPU-minutes, and get only two cores until the rest has ended. A fresh clone adds 45 CPU-minutes of compiling, and a fresh machine RocksDB and 0.2.1. Neither was timed as a whole.
