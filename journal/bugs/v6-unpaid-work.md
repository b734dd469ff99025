# V6. Work was done before it was paid for

**How it showed.** 3,000 of the cheapest calls froze a partition for 35 s, and blocked a revocation, by having `format` decode 16 MB (`tests/bugs/unpaid_host_call.py`).
Calls that took turns among ten large modules did the same (`module_thrash.py`). And 5,000 groups of busy tags that shared one tag stopped every sequencer at once (`star_of_hot_tags.py`).

**Cause.** A gate admits thousands of calls before it hears what the first one cost, so whatever an allowance does not bound is multiplied. Host functions paid fuel
afterwards, and compiling was reported afterwards. Forming contended sets joined one group to the hub in each step, and each step went through all tags.

**Fix.**
- Every host function pays before it works (`procedure/abi.rs`). The prices are the same. The error for an unknown procedure no longer lists 10,000 names first.
- Compiling cannot be part of an allowance, which must not depend on one replica's cache. So a call that must compile waits among the long tasks, which get a third of a
  busy partition's time (`executor/schedule/long.rs`). Calls that wait for the same module share one compilation. The sender pays afterwards, as before.
- Clustering takes at most 32 steps a pass, which is twice what halving needs (`sequencer/contention/sets.rs`).

**Test.** `a_function_that_cannot_be_paid_for_does_none_of_its_work`, `a_call_that_must_compile_its_module_lets_later_short_calls_go_first` and
`a_hub_that_takes_in_one_group_a_step_does_not_make_the_work_quadratic`.

**Cost.** Each call looks its module up once more. The first call after a deploy may wait behind long tasks. A hub's set may leave out groups that it would have taken in.

**A hole in the first fix.** Calls that declared no keys still froze a partition, because reconnaissance compiled without a pause (`tests/bugs/discovery_thrash.py`). It now compiles
one module in a turn, and then leaves twice that turn's length to others (`executor/recon.rs`). Test: that script, and `a_turn_compiles_one_module_and_then_leaves_twice_its_length_to_others`.

## Large modules kept checkout's out of the cache

**How it showed.** Beside the hostile run's attack `modules`, on a busy machine, checkout's p99 was 150 to 380 ms against a limit of 100.

**Cause.** Room for a large module was made by dropping the oldest first, which was often checkout's small one. Trades then waited among the long tasks, behind the attacker's compilations.
And a megabyte of code was priced at a fifth of the longest run, so that one turn could compile several.

**Fix.** The cache drops the module whose size times its age is greatest. A megabyte is priced as the longest run (`procedure/sandbox.rs`, `program.rs`). The p99 was then 41 ms. The price alone did not lower it.

**Tests.** `large_modules_that_take_turns_do_not_keep_a_small_one_out` and `compiling_a_megabyte_counts_as_the_longest_run`.

**Cost.** A small module that is no longer used stays a little longer. [Idle modules now go first](v15-attacks-together.md#a-large-module-was-dropped-while-in-use).

## Still open: calls that discover large sets of keys

Beside the attack `discovered`, checkout's p99 was 270 to 620 ms on a machine where `flood-grpc` gave 130, against 47 when it is idle. No trade failed. Each stale run brings 500 KB of keys back
from three replicas, and the gateway declares them on its core's thread. The sequencer's gate charges that as one plain answer, and a query's hops not at all, so only the measured wait slows the gate.
Charging heavy hops there was tried. It turned queries into stale runs, left the p99 at 310 ms, and was dropped. [Both are now charged](v15-attacks-together.md#discovered-keys-were-neither-bounded-nor-charged).

With the run's usual two lanes, on a machine that was less busy, the p99 was 129 ms. `frames`, which came next, gave 186 ms, and all eight attacks of that run together up to 202.
With all twelve nodes on eight shared cores, `discovered` took it to 2.5 s. The time went to the main threads of replicas and sequencers alike, and trades failed after its turn had ended.

`frames` alone passed there, with a p99 of 22 ms, and with 12 on one lane. It missed, with 131 ms, only while the whole run got about two cores. It sends 4 GB in a few seconds. Decrypting that is not charged,
but happens on its token's own threads, takes about as much CPU as the sending, and does not reach the core. Refusing unknown frames would not help, since other frames can carry as much.
