# P38. After a change of lanes, an overload was refused as `no_leader`

**Found by** an independent reading of the journal, by a model.

**How it showed.** Straight after a change from one lane to two, 500,000 trades a second were offered. 320,000 were refused as `no_leader`, which clients retry. Without the change, every refusal was `overloaded`.

**Cause.** The backlog of the stop must not make clients give up. A gateway cannot tell it from a real overload, so it renamed every such refusal for 20 s.

**Fix.** The renaming ends with the backlog: once the sequencer has had its leader and all partitions, and has refused and held back nothing, for 2 s (`sequencer/aftermath.rs`). `resize` returns only when it has ended everywhere.
An overload that lasts through the change is still taken for its backlog, for the 20 s that the command then waits.

That cannot be avoided. A backlog is any set of requests that clients have kept through the stop, so the first seconds of any overload could be one, byte for byte. Clients of 0.2.0 give up on `overloaded`, and must get through a change of lanes.
So a sequencer must give both the answer that they retry. It is true in both: `no_leader` is documented to mean that the lanes are changing, and `resize` has not returned.

Renaming only for requests that are dated before the restart was dropped. A fresh request that the backlog crowds out would fail.

**Cost.** A change of lanes returns 2 s later.

**Test.** `overload_called_no_leader.py`.
