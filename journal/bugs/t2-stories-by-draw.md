# T2. Stories that passed by their draw

Each failed on a few seeds, so any change that shifted the draws could fail it.

**`a_slow_member_of_each_lane…`** and its two siblings allow one request to be sent again. They assumed that the background load has only one on its way, which is untrue in about 1 draw of 30.
The stories now send their own writes through followers, more often than that load did. These go one at a time, and once one has crossed a handover, only to lanes whose leader is not slow. The demands are the same.

**`reads_that_borrow_from_many_partitions_do_not_all_run_at_once`** failed on 3 seeds of 20, for two reasons.

- The background load deploys the module by chance, and in one draw had not done so when the story began. The set-up now waits for it.
- The story demanded that one of six reads had run after 1.8 s. Each gate serves the sequencers in the order in which it heard them, so the first read to have all its grants may have to wait out most of the rests.
  Nothing promises otherwise. The story keeps that demand for six reads through one sequencer. Through six, it now demands that *all* run within their timeouts, with checkout judged throughout.

## Still open

Two stories in `crates/sim/tests/path.rs` pull one rule in opposite directions. A leader hands over for a narrow gain once it has lasted for a window of samples, which is 1.6 s (`path/speed.rs`).

- `leadership_stays_put…` fails on about 1 seed of 48. When all machines stutter, one can look quicker by luck. That lasts longest just after the stutter has begun, up to 3.1 s, when its worst latency of late has no history yet.
- `a_slow_member_of_each_lane…` fails on about 1 seed of 20. A stuttering leader can take most of a window to look slow, and then only narrowly so. It hands over just after the story's 3 s.

Waiting for two windows failed the second on 2 seeds of 8. Starting the wait again whenever the rival has become slower too still failed the first on 1 seed of 32. Both were dropped.
What is left to try is a steadier measure than an upper quartile of 32 pings, such as the time that a process has lost to stalls.
