# The kits, and what operators see

A trial of `a27f4ec4` by a new user found traps in the AssemblyScript kit, and that no metric or screen showed the application.

## The AssemblyScript kit

| Trap | Tried | Chosen |
|---|---|---|
| `text("50% off for %", name)` misreads its first `%` | a stricter host function would also judge templates that are variables. But a module that imports it cannot run on older servers, which the benchmark must drive | a compiler transform counts them at build time, for no fuel |
| `db.get(key) == null` does not compile | a static operator with nullable sides. `null != value` still failed to compile | that, and the transform compares addresses when one side is `null` |
| `value == "open"`, `JSON`, numbers in `text` | | the transform adds advice to the compiler's error |
| a trap names no function | | the build keeps names and stops inlining. A trade then takes 3,627 fuel in place of 3,469, so the marketplace opts out. Before the null checks it took 3,464 |

The first check of templates demanded one literal, and broke the tutorial's `text(row ? " %" : "%", name)`. It now follows both branches.

## The Rust kit

It is `no_std`. With `std`, a panic ends in `unreachable` with no message unless a hook is set, and setting one writes memory, which would cost every call a new instance.
The price is that crates which need `std` cannot be used. `text!` joins its parts in a buffer on the host for the same reason, so the template's procedure shares its instance.

## Metrics by procedure

Replicas would count each transaction exactly, but three times, and again in a replay. They also never see a refusal or a wait. So sequencers count, and hedged copies count twice, as in the other metrics.
Callers choose the names, so a name gets a series only once a call of it has run. The API's thread already hashed the name, and the core only looks that hash up.

## The console's history

Watching all nodes all the time would cost a status call to 630 nodes each second, and a node holds no token to ask with. So each sequencer keeps five minutes of its own totals, and the first viewer fetches them.

## The trial's other defects

- **Mixed settings** are now named by `status`.
- **A forced restore that hung** followed a fork that a copy had caused, which [can no longer happen](copied-folders.md). We have not tried to reproduce it. `lockstep restore` replaces restoring by copied folders.
- **No batch write in the program:** `lockstep import` is one.
- **No macOS build, C# or Java client.** The server relies on Linux's `epoll`, `O_DIRECT` and `/dev/shm`. Other languages can use the gRPC or HTTP API.
