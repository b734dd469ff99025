# R53. A watch gave a drill's rows, and its client missed a lost history

- **Found by** an independent test of reads and watches, by a model.
- **How it showed.** With a dead replica's address leading to a copy, watches began with the copy's 100 coins after 110 were committed. After a restore, a client that had seen lost epochs only through a watch went on writing.
- **Cause.** A watch presented no history mark, and its messages carried none.
- **Fix.** [The door](../one-door.md) checks the mark on every route. Each message with rows carries one, and the call ends when a branch begins. A relaying sequencer presents its own mark, and believes only a replica whose marks its history leads to. A watch whose mark is lost ends with `history_changed`, once a sequencer that the witnesses accept says so.
- **The same kind.** A mark from before the copy was made passes at the copy too, so the mark alone does not protect an idle client. The Rust client now takes a replica's mark of another branch only if most members have given that branch, for watches and for reads of bounded age.
- **Cost.** 48 bytes a message, or 61 an HTTP event. Every watch gets a fresh copy when a branch begins. A watch no longer goes on across a restore. A replica of 0.3.0 neither checks nor gives a mark, so the fix holds only once the replicas have this build.
- **Tests.** `watch_of_unchanged_copy.py`, `watcher_misses_lost_history.py`, and `every_route_about_the_cluster_refuses_a_lost_mark`.
