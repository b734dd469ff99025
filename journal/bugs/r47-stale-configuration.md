# R47. Commands believed a sequencer whose configuration was out of date

**Found by** an independent test under stress, by a model.

**How it showed.** Beside a sequencer that heard its peers 0.5 or 1.5 s late, 4 of 64 runs of `backup --stop` said "No backup is running", and the backup went on.
With a lag of 30 ms, 6 of 40 runs of `backup --to` blamed another command that did not exist.

**Cause.** A client took the configuration of the first sequencer to answer, and a sequencer answered if epochs were arriving, however late. `resize` knew that, and had two guards of its own. No other caller had any.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| Begin each command with a change of nothing | Exact, but a read would raise the version, so `--if-version` and resizes would conflict. It also needs an admin, and a running partition |
| Order a read in the log first, as the feed does | Exact, but refused beside a dead partition, with a full log, and in the pause of a change of lanes. `resize --cancel` is needed just then |
| Ask most sequencers, and take the newest | Wrong: the one that answered the change may be the only one to know of its commit |
| Wait for the echoes that already prove a sequencer current for revocations | Chosen. It needs no new message, and no room in the log |

**Fix.** `Get` and `GetEncoded` answer only once the sequencer is proved to have had every epoch at some moment after the call arrived. So does a `Change` whose `if_version` is ahead, and the feed's renewal of its lease.
Other uses in the frontend are a compare-and-set, or follow an ordered read.

The echoes had a gap, found by reading. A lane's leader counts the members' syncs itself, so it can answer a change before the epoch leader knows of the commit.
A member therefore states a change in its log as its head, and the leader proves nothing while its own log has one. Most members hold a change before it is answered, and most must echo. That window has no test.

Older sequencers prove nothing, and nor does any in format 17. So the Rust client also takes no version below one that it has seen or made, and `backup --stop` makes its change of nothing first, where it used to make it second. The guards of `resize` are deleted.

**Test.** `late_sequencer.py` delays what one sequencer hears by 1.5 s, and the others' answers to commands by 0.2 s, so that the late one always answers first. On `fcd08019` all three of its checks fail.

**Cost.** A read takes one to three status intervals of 100 ms. A change no longer begins with a read, so it costs nothing more. `backup --stop` raises the version even if no backup runs.
`resize` reads before each step. On three shared, overloaded cores, an empty cluster grew from two partitions to three in 13 and 30 s, against 8 and 28 s before, and shrank back in 8 and 32 s, against 7 and 19 s.
Its steps are compare-and-sets, so it could ask for an unproved read if that ever matters.

**What is left.** Until `upgrade finalise`, the first read of `lockstep config` can be old.
