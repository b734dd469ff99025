# H108. A lane's leader that is cut off from the other lanes goes on leading

**Open.** Found by an independent test of the clients, by a model.

**How it shows.** `cut_leader_stays.py` cuts one leader's links to the other two lanes. At their six sequencers, a write to its partition still ends *unknown* after 19 s. Through the proxy, 22 of 25 trades from that lane to another are refused as `partition_unavailable`.
The leader's two followers commit the same trades in 50 ms. It showed in 4 of 5 runs, and not when a follower was cut.

**Cause, inferred.** The leader keeps its followers, so nobody replaces it, and the other lanes go on forwarding to it. The Rust client prefers it, and does not retry that refusal.

**A fix, not tried.** A leader that hears no other lane, while a follower does, hands over.
