# L14. A forgotten `join` shut out a live lane or partition

**Found by** an independent test of changes of lanes, by a model.

**How it showed.** `join` ran on machines that reached no peer port, and the operator joined others. When the firewall was mended, the first machines took the names.
Replicas left their partition down. Sequencers founded their lane again, and its log forked.

**Cause.** A claim was made in the machine's own folder, never lapsed, and was believed by whoever heard it first. Each try raised its number.

**Fix.** A join's claim is only an application (`membership/joining.rs`). No node hears its machine, or gives it a charter or an era, until a sequencer has accepted it.
The sequencer first has the epoch log commit a version in which the name is still being added. The rule is the receiver's, so it also covers machines that 0.2.0's `join` left behind.

Two designs were dropped. Claims in the configuration need a new format, so they protect nobody before an upgrade is finalised, and they give the name to a machine that can reach no peer.
Trusting a sequencer's own configuration fails if the sequencer was paused, since it then reads old epochs and the application together.

**Second try.** An independent test of the fix, by a model, found that no join was accepted once all three sequencers of the first lane had been replaced.
The applicant dialled the addresses in its cluster file, and the replicas that it did reach told it no news. Now `join` takes those three addresses from the node that it asks,
and [lists them in its file](h67-added-node-empty.md), even in an older one that the host has. `join_after_first_lane_replaced.py` shows it.
Having replicas tell an applicant the news was dropped: a claim sent to a remembered address does not count, which keeps copies of a cluster apart.

**Third try.** A sequencer could die after it had stored an acceptance, and before it had told anyone. If another machine then joined under the name, lots decided between the two when the sequencer returned.
So a join's claim has a number above the configuration's version, which each acceptance raises. A `join` that is run later therefore wins. `untold_join_takes_partition.py` shows it.
An added node's `replacements` starts at that number, and not at 1.

**Where else.**

- `replace` had the same flaw: see [L26](l26-repeated-replace.md).
- A folder that was to found a lane kept that right through a later `replace`. It gives the right up.
- A `join` that was paused could restore that right after the folder had used it. It checks the folder's era under the folder's lock.

**Tests.** `stray_join_forks_log.py`, `stray_join_takes_partition.py`, `a_join_that_is_first_heard_after_the_resize_takes_no_name` in `rivals.rs`, and the unit test in `joining.rs`.

**Cost.** A join needs a working epoch log, as its resize does. A node that has missed a join hears the new node only after some other node has told it of the claim.

**Fourth try: beside 0.2.0.** Its nodes believe a stray claim with a higher number, and pass it on. An independent test, by a model, shut out a whole partition that way (`stray_join_beside_old_release.py`).

- An applicant's hello says that it speaks only format 18. A node of 0.2.0 refuses that before it looks at the claim, so no new handshake was needed.
- A join must still work where every sequencer runs 0.2.0. So the applicant asks the API each second whether a resize is adding its name, and speaks format 17 for 5 s after each yes (`node/invitation.rs`). `CASE=sequencers` shows it.
- A join's number now starts above 1,000. That of 0.2.0's counts its tries, so one that it left behind no longer outranks the machine that serves (`CASE=old_stray`).

Where all sequencers run 0.2.0, a join takes a second longer. With tokens, one that is stopped before its acceptance must be restarted with `join`, which has a token.

**Fifth try: both claims are 0.2.0's.** The stray had the higher number, a replica of 0.2.0 believed it, and the real replicas stopped by their own code (`CASE=old_joins`). New code is not on that path, so it must act earlier.
A sequencer that accepts or hears of a low claim, while the name is being added, now raises it to the number that a new `join` would have had. That takes the same prompt commit as an acceptance, and is dropped if a later claim is known by then.
A replica of 0.2.0 takes up any later claim for its own address, so it goes on under the new one.

*Cost.* Such a replica greets its peers once more. If the only upgraded sequencer dies between storing the raise and telling anyone, and the machine is given up too, a second `join` of 0.2.0 loses to it later.

**What is left.** The stray still wins if no upgraded sequencer ran during the resize (`CASE=old_resize`), or if its `join` ran after the raise. Sequencers' and registrars' claims are not raised, since their logs and records are marked with the claim, and would count as lost.

Part of that is beyond any change to the new program. Let the resize end while all nodes run 0.2.0, and let the stray reach a replica of 0.2.0 before an upgraded node has sent anything. Then every step is 0.2.0's.
Upgraded nodes cannot undo it either. They get the very same news when a first machine has died during the resize, and a second has rightly joined while they were down.

The rest could be narrowed by raising claims long after their resize. That was not built: a sequencer that had missed a `replace` would raise the former machine above its successor, which is this bug again.
Once no node runs 0.2.0, no stray is believed. `lockstep replace` on the real folders takes the names back.

An invitation is judged by the sender, so a node of 0.2.0 that is paused with an invited hello unread still believes it late.
And an untold acceptance wins if the machine that serves had run `join` before that acceptance, and was heard only after it. These two have no test.

**Closed as 0.2.0's own.** A later study, by a model, ran the story with all nine nodes upgraded before the strays came. It was clear with old strays, with upgraded ones, and after `upgrade finalise`. So what is left needs a serving node of 0.2.0, and the changelog warns of it.
