# Changing the lanes

**Problem.** Partitions could be added, but the lanes were fixed, so an owner still had to buy the last year's sequencers on the first day.

| Option | Verdict |
|---|---|
| Online: a new lane gets only new partitions | The number of lanes is in every epoch's cuts, in each part's reader, in the deputies' logs, the pipelines and the seats of the epoch log. Each would need a change at one epoch, which a sequencer on an old disk has not heard of. Argued only |
| Found the cluster anew, as `lockstep migrate` does | It rewrites every store, needs a command and a new pin on every host, and ends the backup and the feed's cursors. Argued only |
| The operator stops the epoch log, and then tells the nodes to begin again | A killed command, or one dead partition, would leave the whole cluster stopped. Argued only |
| **Empty epochs until all is stored, and then one that closes the era** | Built |

While epochs go on, so do spells, checkpoints and elections, and the pause can still be dropped. The close is one committed record, and the next era is a function of it. So no node waits for an operator, and none can disagree.

**The stores stay as they are.** A replica's checkpoint is of some epoch in the pause. The rest of the old era, and the new genesis, hold only two changes to the configuration, so the replica makes those two slices itself.
Partition 0 records both, as it does any change, so the change logs of siblings stay equal wherever each had stopped. A replica that missed the pause is an old disk, and fetches state.

**Who founds the new logs.** Listing tickets, as a charter does, would need the operator. Instead a sequencer founds if its last log was intact. A copy from before the change is then an old disk of the new era, which
recovery allows for. The first sketch made a founder of any folder that knew an earlier era. But an empty folder begins in the first era too, so a lost disk would have passed for an old one.

The restart first counted as a reboot of every sequencer, so one that lost its disk during the stop blocked the whole cluster. An independent check found that.
A sequencer that still votes in the old era cannot have run in the new one, so it now leaves its next process a note that it has promised nothing.

**Logs are kept in a folder for each era.** Emptying one folder would let a restored data volume bring back logs with another number of lanes.

**A node restarts by `exec`.** Its API, token gossip, upload and registrar all take the lanes at their start. The process id stays, so neither systemd nor `lockstep up` needs to know.

**Wrong guess.** That clients would wait out the restart. Sequencers are back before replicas, so they called the partitions unavailable, and clients do not retry that: 47 of 5,000 trades failed.
A long pause passed for an overload in the same way. Through the pause, and while replicas are missing in the first ten seconds of an era, a sequencer now says that there is no leader.

**The backlog was still shed.** On a busy machine, seconds of trades arrived together, and 7 to 11 of 5,000 were refused as `hot_key`. The tests were first loosened to excuse that.
Now a gateway answers `no_leader` in place of any refusal for overload, through the pause and for 20 s of the new era, or 10 s after a dropped change. The gates still bound what enters the log, and the clients' backoff is the queue.
Longer lines at the gates would have held the backlog in the sequencers' memory. The price is that a real overload in those seconds is retried too. The tests are strict again.

**Measured** on `4f466fc5`, on an idle machine, with 12 partitions under 24,000 trades/s: from 4 lanes to 6, 3 and 4 stopped the cluster for 1.3, 1.0 and 1.0 s. None of 576,000 trades failed.
The replicas held only seconds of request ids. Ten minutes' worth would make their restarts longer.

**Not simulated:** how the news of an era spreads. The simulator restarts all nodes together. `crates/cli/tests/program/lanes.rs` covers old and empty folders with real processes.
