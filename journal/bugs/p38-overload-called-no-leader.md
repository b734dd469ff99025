# P38. After a change of lanes, an overload is refused as `no_leader`

**Open.** It loses nothing.

**Found by** an independent reading of the journal, by a model.

**How it showed.** Straight after a change from one lane to two, 500,000 trades a second were offered. 320,000 were refused as `no_leader`, which clients retry. Without the change, every refusal was `overloaded`.

**Cause.** The backlog of the stop must not make clients give up. A gateway cannot tell it from a real overload, so it renames every such refusal for 20 s (`reply` in `sequencer/gateway/mod.rs`). No fix was tried.

**Test.** `overload_called_no_leader.py`.
