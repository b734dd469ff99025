# T1. A follower with a slow disk passed its share for the log

**Found by** playing scenario 3333 with all that its seed draws, after [that was restored](t2-eased-simulator-checks.md). In draw 39, a follower held 167 KB with a bound of 60 KB.

**Cause.** A follower cannot trim entries that wait for its disk. It took up to half its share of those, but always 4 MiB, which is more than a small share. The least budget of a real node gives a far larger share, so only the simulator could meet this.

**Fix.** That limit is never above the share.

**Test.** `a_follower_takes_no_more_than_a_small_share_ahead_of_its_disk`, in `crates/sim/tests/hung_disk.rs`.

**Cost.** None with a share of 4 MiB or more.
